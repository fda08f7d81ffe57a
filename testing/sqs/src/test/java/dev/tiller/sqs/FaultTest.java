package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchResponse;
import software.amazon.awssdk.services.sqs.model.SqsException;

/**
 * An SDK with its default retries sends through a {@link FaultyProxy} while each broker is killed
 * in turn. A body is the name of its sender, which is also its group in the FIFO queue, and an
 * index.
 */
class FaultTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int SENDERS_PER_QUEUE = 4;
  private static final int CONSUMERS_PER_QUEUE = 2;
  private static final int MESSAGES_PER_PHASE = 150;

  private final Map<String, String> confirmedIdsByBody = new ConcurrentHashMap<>();

  /** In the order of the first deliveries. Guarded by itself. */
  private final Map<String, String> deliveredBodiesById = new LinkedHashMap<>();

  private volatile boolean sending = true;
  private volatile boolean consuming = true;

  @Test
  void sendsAreStoredOnceAndStayInOrderWithinAGroup() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try (LocalCluster cluster = TestBrokers.startCluster(LocalCluster.builder(3));
        FaultyProxy proxy =
            new FaultyProxy(cluster.getBrokers().stream().map(LocalBroker::getHttpUrl).toList());
        SqsClient direct = TestBrokers.configureSdk(cluster.getBroker(0).getHttpUrl()).build()) {
      List<TestQueue> queues =
          List.of(
              TestQueue.createStandard(direct, "VisibilityTimeout", "1"),
              TestQueue.createFifo(direct, "VisibilityTimeout", "1"));
      List<Future<?>> senders = new ArrayList<>();
      List<Future<?>> consumers = new ArrayList<>();
      for (TestQueue queue : queues) {
        for (int index = 0; index < SENDERS_PER_QUEUE; index++) {
          String name = (QueueNames.isFifo(queue.name()) ? "fifo" : "standard") + index;
          senders.add(threads.submit(() -> sendMessages(proxy.getUrl(), queue, name)));
        }
        for (int index = 0; index < CONSUMERS_PER_QUEUE; index++) {
          consumers.add(threads.submit(() -> consumeMessages(proxy.getUrl(), queue)));
        }
      }

      for (LocalBroker broker : cluster.getBrokers()) {
        awaitMoreSends();
        broker.getProcess().kill();
        awaitMoreSends();
        broker.start();
        cluster.awaitReady();
      }
      sending = false;
      awaitThreads(senders);
      consuming = false;
      awaitThreads(consumers);
      proxy.awaitCopies();
      queues.forEach(this::drainQueue);

      cluster.requireNoCrash();
      assertThat(proxy.getFaultCounts()).containsOnlyKeys(FaultyProxy.Fault.values());
    } finally {
      sending = false;
      consuming = false;
      threads.shutdownNow();
    }
    checkDeliveries();
  }

  private void checkDeliveries() {
    assertThat(deliveredBodiesById.values()).doesNotHaveDuplicates();
    confirmedIdsByBody.forEach(
        (body, id) -> assertThat(deliveredBodiesById.get(id)).isEqualTo(body));
    Map<String, Integer> countsByGroup = new HashMap<>();
    for (String body : deliveredBodiesById.values()) {
      String group = body.split(" ")[0];
      if (group.startsWith("fifo")) {
        assertThat(body).isEqualTo(group + " " + (countsByGroup.merge(group, 1, Integer::sum) - 1));
      }
    }
    assertThat(countsByGroup).hasSize(SENDERS_PER_QUEUE);
  }

  private void awaitMoreSends() {
    int expectedCount = confirmedIdsByBody.size() + MESSAGES_PER_PHASE;
    await().atMost(TIMEOUT).until(() -> confirmedIdsByBody.size() >= expectedCount);
  }

  /**
   * Once the SDK gives up, a FIFO sender repeats its call with the same deduplication IDs. A
   * standard sender cannot do so safely, and continues with other messages.
   */
  private void sendMessages(String endpoint, TestQueue queue, String name) {
    boolean isFifo = QueueNames.isFifo(queue.name());
    try (SqsClient sqs = TestBrokers.configureSdk(endpoint).build()) {
      for (int index = 0, size = 1; sending; index += size, size = size % 3 + 1) {
        List<String> bodies =
            IntStream.range(index, index + size).mapToObj(next -> name + " " + next).toList();
        boolean confirmed;
        do {
          confirmed = tryCall(() -> sendBodies(sqs, queue.url(), isFifo ? name : null, bodies));
        } while (isFifo && !confirmed && !Thread.currentThread().isInterrupted());
      }
    }
  }

  private void sendBodies(SqsClient sqs, String url, String group, List<String> bodies) {
    List<SendMessageBatchRequestEntry> entries = new ArrayList<>();
    for (String body : bodies) {
      entries.add(
          SendMessageBatchRequestEntry.builder()
              .id(Integer.toString(entries.size()))
              .messageBody(body)
              .messageGroupId(group)
              .messageDeduplicationId(group == null ? null : body.replace(' ', '-'))
              .build());
    }
    if (bodies.size() == 1) {
      String deduplicationId = entries.get(0).messageDeduplicationId();
      confirmedIdsByBody.put(
          bodies.get(0),
          new TestQueue(sqs, "", url)
              .sendMessage(bodies.get(0), group, deduplicationId)
              .messageId());
      return;
    }
    SendMessageBatchResponse response =
        sqs.sendMessageBatch(request -> request.queueUrl(url).entries(entries));
    assertThat(response.failed()).isEmpty();
    response
        .successful()
        .forEach(
            entry ->
                confirmedIdsByBody.put(
                    bodies.get(Integer.parseInt(entry.id())), entry.messageId()));
  }

  private void consumeMessages(String endpoint, TestQueue queue) {
    try (SqsClient sqs = TestBrokers.configureSdk(endpoint).build()) {
      while (consuming) {
        tryCall(() -> consumeBatch(new TestQueue(sqs, queue.name(), queue.url())));
      }
    }
  }

  private void drainQueue(TestQueue queue) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              tryCall(() -> consumeBatch(queue));
              return queue.getCounts().equals(List.of(0, 0, 0));
            });
  }

  private void consumeBatch(TestQueue queue) {
    for (Message message :
        queue.receiveMessages(request -> request.maxNumberOfMessages(10).waitTimeSeconds(1))) {
      synchronized (deliveredBodiesById) {
        deliveredBodiesById.putIfAbsent(message.messageId(), message.body());
      }
      queue.deleteMessage(message.receiptHandle());
    }
  }

  /** Returns false after a transient failure or a late deletion, and throws any other. */
  private static boolean tryCall(Runnable call) {
    try {
      call.run();
      return true;
    } catch (SdkClientException failure) {
      return false;
    } catch (SqsException failure) {
      if (failure.statusCode() < 500
          && !failure.isThrottlingException()
          && !failure.awsErrorDetails().errorCode().equals("ReceiptHandleIsInvalid")) {
        throw failure;
      }
      return false;
    }
  }

  private static void awaitThreads(List<Future<?>> threads) {
    threads.forEach(thread -> assertThat(thread).succeedsWithin(TIMEOUT));
  }
}
