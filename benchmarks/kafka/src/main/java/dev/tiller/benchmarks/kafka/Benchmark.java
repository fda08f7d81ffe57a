package dev.tiller.benchmarks.kafka;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;

/**
 * Starts a cluster, runs one measurement per rate, verifies the effects and prints a JSON result.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each send reports to a callback.
public final class Benchmark {
  private static final long NANOS_PER_SECOND = 1_000_000_000L;

  /** Unmeasured load at the target rate before each measured window. */
  private static final int RAMP_SECONDS = 2;

  private static final int DRAIN_TIMEOUT_SECONDS = 120;

  /**
   * Two messages of 2,560 bytes on average and two states, with record overhead, on three replicas.
   */
  private static final int DISK_BYTES_PER_SEND = 16_200;

  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * Sends [firstSendId, endSendId), evenly spaced at {@code rate} per second from {@code
   * startTime}.
   */
  private record Schedule(int firstSendId, int endSendId, int rate, long startTime) {
    long getSendTime(int sendId) {
      return startTime + (sendId - firstSendId) * NANOS_PER_SECOND / rate;
    }
  }

  private record Counters(
      long acknowledgedCount,
      long committedCount,
      long transactionCount,
      long transactionNanos,
      long brokerWrittenBytes,
      double brokerCpuSeconds,
      double clientCpuSeconds) {}

  private final Options options;
  private final Workload workload;
  private final Recorder recorder;
  private final Cluster cluster;
  private final Clients clients;
  private final List<KafkaProducer<Integer, byte[]>> producers = new ArrayList<>();
  private final List<WorkerLag> workerLags = new CopyOnWriteArrayList<>();

  /** RAMP_SECONDS, after the backlogs of both stages have formed. */
  private final int rampSeconds;

  private int sendCount;

  private Benchmark(Options options) throws IOException {
    this.options = options;
    rampSeconds = RAMP_SECONDS + 2 * options.getInt("lag-ms") / 1000;
    long maxSendCount =
        (long) options.getInt("warmup") * options.getInt("warmup-rate")
            + Arrays.stream(options.getIntList("rate")).asLongStream().sum()
                * (rampSeconds + options.getInt("duration"));
    double diskGigabytes = maxSendCount * DISK_BYTES_PER_SEND / 1e9;
    if (diskGigabytes > options.getInt("max-disk-gb")) {
      throw new IllegalArgumentException(
          "estimated disk use of "
              + Math.round(diskGigabytes)
              + " GB exceeds --max-disk-gb "
              + options.getInt("max-disk-gb"));
    }
    workload =
        new Workload(
            options.getInt("queues"), options.getInt("partitions"), options.getDouble("key-zipf"));
    recorder = new Recorder(Math.toIntExact(maxSendCount));
    cluster = new Cluster(options);
    clients = new Clients(options, cluster.getBootstrapServers());
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, exception) -> {
          exception.printStackTrace();
          System.exit(2);
        });
    Benchmark benchmark = new Benchmark(new Options(arguments));
    Runtime.getRuntime().addShutdownHook(new Thread(benchmark.cluster::stop));
    try {
      System.exit(benchmark.runMeasurements() ? 0 : 1);
    } catch (Exception exception) {
      benchmark.cluster.printLogs();
      throw exception;
    }
  }

  private boolean runMeasurements() throws Exception {
    cluster.start();
    createTopics();
    startClients();
    startLoad(options.getInt("warmup-rate"), options.getInt("warmup"));
    waitUntilDrained();

    List<Map<String, Object>> measurements = new ArrayList<>();
    for (int rate : options.getIntList("rate")) {
      Map<String, Object> measurement = measureRate(rate);
      System.err.println(JSON.writeValueAsString(measurement));
      measurements.add(measurement);
    }

    Map<String, Long> errors = new LinkedHashMap<>();
    errors.put("failed_sends", recorder.sendErrorCount.sum());
    errors.put("not_exactly_once", recorder.countExactlyOnceViolations(sendCount));
    errors.put("out_of_order", recorder.orderViolationCount.sum());
    errors.put("corrupt_records", recorder.corruptRecordCount.sum());
    errors.put(
        "state_mismatches",
        IntStream.of(1, 2).parallel().mapToLong(this::countStateMismatches).sum());
    boolean isVerified = errors.values().stream().allMatch(count -> count == 0);

    Map<String, Object> result = new LinkedHashMap<>();
    result.put("verified", isVerified);
    result.put("sends", sendCount);
    result.put("aborted_transactions", recorder.abortCount.sum());
    result.put("errors", errors);
    result.put("measurements", measurements);
    result.put("java_version", Runtime.version().toString());
    result.put("options", options.getAll());
    System.out.println(JSON.writeValueAsString(result));
    return isVerified;
  }

  /** Creates the topics of both stages, with partition leaders balanced by expected traffic. */
  private void createTopics() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      long deadline = System.nanoTime() + 60 * NANOS_PER_SECOND;
      while (admin.describeCluster().nodes().get().size() < Cluster.BROKER_COUNT) {
        if (System.nanoTime() > deadline) {
          throw new IllegalStateException("fewer than 3 brokers registered within 60 s");
        }
        Thread.sleep(100);
      }
      for (int stage = 1; stage <= 2; stage++) {
        Map<String, Map<Integer, List<Integer>>> replicasByTopic = new HashMap<>();
        List<List<TopicPartition>> leaderGroups =
            workload.balancePartitions(stage, Cluster.BROKER_COUNT);
        for (int index = 0; index < Cluster.BROKER_COUNT; index++) {
          for (TopicPartition partition : leaderGroups.get(index)) {
            replicasByTopic
                .computeIfAbsent(partition.topic(), topic -> new HashMap<>())
                .put(
                    partition.partition(),
                    List.of(index + 1, (index + 1) % 3 + 1, (index + 2) % 3 + 1));
          }
        }
        List<NewTopic> topics = new ArrayList<>();
        replicasByTopic.forEach((topic, replicas) -> topics.add(new NewTopic(topic, replicas)));
        topics.add(
            new NewTopic(Workload.getChangelogTopic(stage), options.getInt("workers"), (short) 3)
                .configs(Map.of("cleanup.policy", "compact")));
        admin.createTopics(topics).all().get();
      }
    }
  }

  private void startClients() {
    int workerCount = options.getInt("workers");
    IntStream.range(0, 2 * workerCount)
        .parallel()
        .forEach(
            index -> {
              int stage = index / workerCount + 1;
              int workerIndex = index % workerCount;
              List<TopicPartition> partitions =
                  workload.balancePartitions(stage, workerCount).get(workerIndex);
              WorkerLag lag =
                  new WorkerLag(
                      stage * TimeUnit.MILLISECONDS.toNanos(options.getInt("lag-ms")),
                      workload.computeTrafficShare(stage, partitions));
              workerLags.add(lag);
              new Worker(stage, workerIndex, partitions, clients, workload, recorder, lag)
                  .startThreads();
            });
    for (int index = 0; index < options.getInt("producers"); index++) {
      KafkaProducer<Integer, byte[]> producer = clients.createProducer(null);
      workload.getTopics(1).forEach(producer::partitionsFor);
      producers.add(producer);
    }
  }

  /**
   * Starts one open-loop thread per producer. A send belongs to producer sendId % producerCount.
   */
  private Schedule startLoad(int rate, int seconds) {
    Schedule schedule =
        new Schedule(sendCount, sendCount + rate * seconds, rate, System.nanoTime());
    sendCount = schedule.endSendId();
    for (int index = 0; index < producers.size(); index++) {
      int firstSendId = schedule.firstSendId() + index;
      KafkaProducer<Integer, byte[]> producer = producers.get(firstSendId % producers.size());
      new Thread(
              () -> {
                for (int nextId = firstSendId;
                    nextId < schedule.endSendId();
                    nextId += producers.size()) {
                  int sendId = nextId;
                  sleepUntil(schedule.getSendTime(sendId));
                  producer.send(
                      workload.createRecord(1, sendId),
                      (metadata, exception) -> recorder.recordAcknowledgement(sendId, exception));
                }
              })
          .start();
    }
    return schedule;
  }

  private Map<String, Object> measureRate(int rate) throws Exception {
    int seconds = options.getInt("duration");
    Schedule schedule = startLoad(rate, rampSeconds + seconds);
    workerLags.forEach(lag -> lag.setSchedule(schedule.startTime(), rate, rampSeconds + seconds));
    int firstSendId = schedule.firstSendId() + rate * rampSeconds;
    long windowStart = schedule.getSendTime(firstSendId);
    sleepUntil(windowStart);
    Counters before = readCounters();
    if (options.getInt("kill-broker") != 0) {
      sleepUntil(windowStart + seconds * NANOS_PER_SECOND / 4);
      cluster.killBroker(options.getInt("kill-broker"));
    }
    sleepUntil(windowStart + seconds * NANOS_PER_SECOND);
    Counters after = readCounters();
    waitUntilDrained();

    long[] completionTimes = recorder.commitTimes[1];
    Histogram latencies = buildHistogram(schedule, completionTimes, firstSendId, sendCount);
    int thirdCount = rate * seconds / 3;
    double committedCount = Math.max(1, after.committedCount() - before.committedCount());
    double transactionCount = Math.max(1, after.transactionCount() - before.transactionCount());
    double brokerCpuSeconds = after.brokerCpuSeconds() - before.brokerCpuSeconds();

    Map<String, Object> result = new LinkedHashMap<>();
    result.put("rate", rate);
    result.put("sends_per_s", (after.acknowledgedCount() - before.acknowledgedCount()) / seconds);
    result.put("committed_per_s", Math.round(committedCount / seconds));
    result.put("p50_ms", getPercentileMillis(latencies, 50));
    result.put("p99_ms", getPercentileMillis(latencies, 99));
    result.put("p999_ms", getPercentileMillis(latencies, 99.9));
    result.put("max_ms", getPercentileMillis(latencies, 100));
    result.put(
        "first_third_p50_ms",
        getPercentileMillis(
            buildHistogram(schedule, completionTimes, firstSendId, firstSendId + thirdCount), 50));
    result.put(
        "last_third_p50_ms",
        getPercentileMillis(
            buildHistogram(schedule, completionTimes, sendCount - thirdCount, sendCount), 50));
    result.put(
        "send_ack_p50_ms",
        getPercentileMillis(
            buildHistogram(schedule, recorder.acknowledgeTimes, firstSendId, sendCount), 50));
    result.put("longest_stall_ms", findLongestGapMillis(completionTimes, firstSendId, sendCount));
    result.put("transactions_per_s", Math.round(transactionCount / seconds));
    result.put(
        "mean_transaction_ms",
        roundToTenth(
            (after.transactionNanos() - before.transactionNanos()) / transactionCount / 1e6));
    result.put("broker_cpu_s", roundToTenth(brokerCpuSeconds));
    result.put(
        "broker_cpu_us_per_committed", roundToTenth(brokerCpuSeconds * 1e6 / committedCount));
    result.put(
        "disk_bytes_per_committed",
        Math.round((after.brokerWrittenBytes() - before.brokerWrittenBytes()) / committedCount));
    result.put("client_cpu_s", roundToTenth(after.clientCpuSeconds() - before.clientCpuSeconds()));
    return result;
  }

  /**
   * Reads the committed changelog of {@code stage} and counts keys whose final state is not the
   * expected one.
   */
  private long countStateMismatches(int stage) {
    byte[][] actualStates = new byte[Workload.KEY_COUNT][];
    List<TopicPartition> partitions =
        IntStream.range(0, options.getInt("workers"))
            .mapToObj(index -> new TopicPartition(Workload.getChangelogTopic(stage), index))
            .toList();
    byte[][] expectedStates = new byte[Workload.KEY_COUNT][];
    for (int sendId = 0; sendId < sendCount; sendId++) {
      int key = workload.generateMessage(stage, sendId).key();
      expectedStates[key] = KeyState.copyState(expectedStates[key]);
      KeyState.applySend(expectedStates[key], sendId);
      if (stage == 1) {
        KeyState.advanceSequence(expectedStates[key], sendId % producers.size(), sendId);
      }
    }
    try (KafkaConsumer<Integer, byte[]> consumer =
        clients.createConsumer("verifier-stage" + stage)) {
      consumer.assign(partitions);
      // Commit markers are written after commitTransaction returns, so a mismatch is retried until
      // the deadline.
      long deadline = System.nanoTime() + 30 * NANOS_PER_SECOND;
      long mismatchCount;
      do {
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
        do {
          consumer
              .poll(Duration.ofMillis(100))
              .forEach(record -> actualStates[record.key()] = record.value());
        } while (partitions.stream()
            .anyMatch(
                partition ->
                    consumer.position(partition)
                        < Objects.requireNonNull(endOffsets.get(partition))));
        mismatchCount =
            IntStream.range(0, Workload.KEY_COUNT)
                .filter(key -> !Arrays.equals(expectedStates[key], actualStates[key]))
                .count();
      } while (mismatchCount > 0 && System.nanoTime() < deadline);
      return mismatchCount;
    }
  }

  private void waitUntilDrained() throws InterruptedException {
    long committedCount = -1;
    long deadline = 0;
    while (!recorder.isComplete(sendCount)) {
      if (recorder.committedCount.get() != committedCount) {
        committedCount = recorder.committedCount.get();
        deadline = System.nanoTime() + DRAIN_TIMEOUT_SECONDS * NANOS_PER_SECOND;
      } else if (System.nanoTime() > deadline) {
        throw new IllegalStateException(
            "no commit for "
                + DRAIN_TIMEOUT_SECONDS
                + " s: committed "
                + committedCount
                + ", expected "
                + 2L * sendCount
                + ", failed sends "
                + recorder.sendErrorCount);
      }
      Thread.sleep(10);
    }
  }

  private Counters readCounters() throws IOException {
    return new Counters(
        recorder.acknowledgedCount.sum(),
        recorder.committedCount.get(),
        recorder.transactionCount.sum(),
        recorder.transactionNanos.sum(),
        cluster.readWrittenBytes(),
        cluster.readCpuSeconds(),
        Cluster.readProcessCpuSeconds(ProcessHandle.current().pid()));
  }

  /** Builds a histogram of endTimes[sendId] minus the scheduled send time, in microseconds. */
  private static Histogram buildHistogram(
      Schedule schedule, long[] endTimes, int firstSendId, int endSendId) {
    Histogram histogram = new Histogram(3);
    for (int sendId = firstSendId; sendId < endSendId; sendId++) {
      histogram.recordValue(
          TimeUnit.NANOSECONDS.toMicros(endTimes[sendId] - schedule.getSendTime(sendId)));
    }
    return histogram;
  }

  private static long findLongestGapMillis(long[] times, int firstSendId, int endSendId) {
    long[] sortedTimes = Arrays.copyOfRange(times, firstSendId, endSendId);
    Arrays.sort(sortedTimes);
    return TimeUnit.NANOSECONDS.toMillis(
        IntStream.range(1, sortedTimes.length)
            .mapToLong(index -> sortedTimes[index] - sortedTimes[index - 1])
            .max()
            .orElse(0));
  }

  private static double getPercentileMillis(Histogram histogram, double percentile) {
    return roundToTenth(histogram.getValueAtPercentile(percentile) / 1000.0);
  }

  private static double roundToTenth(double value) {
    return Math.round(value * 10) / 10.0;
  }

  private static void sleepUntil(long deadline) {
    for (long now = System.nanoTime(); now < deadline; now = System.nanoTime()) {
      LockSupport.parkNanos(deadline - now);
    }
  }
}
