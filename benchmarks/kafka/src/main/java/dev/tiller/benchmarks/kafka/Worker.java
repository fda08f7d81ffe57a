package dev.tiller.benchmarks.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * A transactional consume-transform-produce loop over a static set of partitions. One thread
 * fetches while another commits, so each transaction includes every record that arrived during the
 * previous commit.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed send fails its transaction.
final class Worker {
  private static final int MAX_BUFFERED_RECORDS = 100_000;

  private final int stage;
  private final int workerIndex;
  private final int producerCount;
  private final long commitIntervalNanos;
  private final Workload workload;
  private final Recorder recorder;
  private final WorkerLag lag;
  private final KafkaConsumer<Integer, byte[]> consumer;
  private final KafkaProducer<Integer, byte[]> producer;
  private final ConsumerGroupMetadata groupMetadata;
  private final BlockingQueue<ConsumerRecords<Integer, byte[]>> fetchedBatches =
      new LinkedBlockingQueue<>();
  private final Semaphore bufferPermits = new Semaphore(MAX_BUFFERED_RECORDS);
  private final byte[][] committedStates = new byte[Workload.KEY_COUNT][];
  private final Map<Integer, byte[]> pendingStates = new HashMap<>();
  private final Map<TopicPartition, OffsetAndMetadata> pendingOffsets = new HashMap<>();
  private final List<Integer> pendingSendIds = new ArrayList<>();

  Worker(
      int stage,
      int workerIndex,
      List<TopicPartition> partitions,
      Clients clients,
      Workload workload,
      Recorder recorder,
      WorkerLag lag) {
    this.lag = lag;
    this.stage = stage;
    this.workerIndex = workerIndex;
    this.workload = workload;
    this.recorder = recorder;
    producerCount = clients.options().getInt("producers");
    commitIntervalNanos =
        TimeUnit.MILLISECONDS.toNanos(clients.options().getInt("commit-interval-ms"));
    String workerId = "stage" + stage + "-worker" + workerIndex;
    producer = clients.createProducer(workerId);
    producer.initTransactions();
    if (stage == 1) {
      workload.getTopics(2).forEach(producer::partitionsFor);
    }
    consumer = clients.createConsumer(workerId);
    consumer.assign(partitions);
    partitions.forEach(consumer::position);
    groupMetadata = consumer.groupMetadata();
  }

  void startThreads() {
    new Thread(this::runFetchLoop).start();
    new Thread(
            () -> {
              try {
                runCommitLoop();
              } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
              }
            })
        .start();
  }

  private void runFetchLoop() {
    try {
      while (true) {
        ConsumerRecords<Integer, byte[]> records = consumer.poll(Duration.ofSeconds(1));
        if (!records.isEmpty()) {
          TimeUnit.NANOSECONDS.sleep(lag.takeDelayNanos(records.count()));
          bufferPermits.acquire(records.count());
          fetchedBatches.add(records);
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void runCommitLoop() throws InterruptedException {
    List<ConsumerRecords<Integer, byte[]>> batches = new ArrayList<>();
    long nextBeginTime = System.nanoTime();
    while (true) {
      if (batches.isEmpty()) {
        batches.add(fetchedBatches.take());
      }
      TimeUnit.NANOSECONDS.sleep(nextBeginTime - System.nanoTime());
      fetchedBatches.drainTo(batches);
      long beginTime = System.nanoTime();
      nextBeginTime = beginTime + commitIntervalNanos;
      try {
        producer.beginTransaction();
        batches.forEach(this::processRecords);
        commitTransaction();
        recorder.recordCommit(stage, pendingSendIds, beginTime);
        pendingStates.forEach((key, state) -> committedStates[key] = state);
        bufferPermits.release(pendingSendIds.size());
        batches.clear();
      } catch (TimeoutException exception) {
        throw new IllegalStateException(
            "transaction outcome is unknown in stage " + stage, exception);
      } catch (KafkaException exception) {
        // The next iteration retries the same batches.
        System.err.println("aborting a transaction in stage " + stage + ": " + exception);
        recorder.abortCount.increment();
        producer.abortTransaction();
      }
      pendingStates.clear();
      pendingOffsets.clear();
      pendingSendIds.clear();
    }
  }

  private void processRecords(ConsumerRecords<Integer, byte[]> records) {
    for (ConsumerRecord<Integer, byte[]> record : records) {
      int sendId = ByteBuffer.wrap(record.value()).getInt();
      if (!workload.isExpectedRecord(stage, sendId, record.key(), record.value())) {
        recorder.corruptRecordCount.increment();
      }
      byte[] state =
          pendingStates.computeIfAbsent(
              record.key(), key -> KeyState.copyState(committedStates[key]));
      KeyState.applySend(state, sendId);
      if (stage == 1) {
        if (!KeyState.advanceSequence(state, sendId % producerCount, sendId)) {
          recorder.orderViolationCount.increment();
        }
        producer.send(workload.createRecord(2, sendId));
      }
      pendingSendIds.add(sendId);
    }
    for (TopicPartition partition : records.partitions()) {
      pendingOffsets.put(partition, records.nextOffsets().get(partition));
    }
  }

  /**
   * Writes one changelog record per modified key, as the Kafka Streams record cache does, then
   * commits.
   */
  private void commitTransaction() {
    String changelogTopic = Workload.getChangelogTopic(stage);
    pendingStates.forEach(
        (key, state) ->
            producer.send(new ProducerRecord<>(changelogTopic, workerIndex, key, state)));
    producer.sendOffsetsToTransaction(pendingOffsets, groupMetadata);
    producer.commitTransaction();
  }
}
