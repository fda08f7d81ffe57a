package dev.tiller.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.StoredMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The behavior that every client library must have. Each test runs its languages concurrently. */
class ConformanceTest extends ConformanceFixture {
  private static final QueueOptions SHORT_LEASE =
      QueueOptions.DEFAULT.withLeaseDuration(Duration.ofSeconds(2));

  @Test
  void pipelineHasExactResultsWhenABrokerAndAWorkerAreKilled() {
    int keyCount = 10;
    int roundCount = 60;
    CyclicBarrier pipelinesRunning = new CyclicBarrier(Language.values().length);
    CyclicBarrier brokerKill =
        new CyclicBarrier(Language.values().length, () -> cluster.getBroker(0).getProcess().kill());
    List<String> expected = IntStream.rangeClosed(1, roundCount).mapToObj(String::valueOf).toList();
    runInLanguages(
        List.of(Language.values()),
        driver -> {
          TestQueue dispatch = createQueue(SHORT_LEASE);
          TestQueue billing = createQueue(SHORT_LEASE);
          TestQueue results = createQueue();
          List<ClientProcess.Input> inputs =
              IntStream.range(0, keyCount * roundCount)
                  .mapToObj(
                      index ->
                          dispatch.createInput(
                              "k" + index % keyCount,
                              expected.get(index / keyCount),
                              "sleep_ms",
                              "2"))
                  .toList();
          int third = inputs.size() / 3;
          try (FaultyProxy fallback = new FaultyProxy(cluster.getBroker(1))) {
            // The HTTP clients can use only the first broker until it is killed.
            fallback.setActions("", FaultyProxy.Action.REFUSE);
            List<String> urls = List.of(cluster.getBroker(0).getHttpUrl(), fallback.getUrl());
            driver.connectClient(urls, cluster.getBootstrap(), TIMEOUT);
            driver.startWorker(billing.name, results.name);
            try (ClientProcess killedWorker = driver.startCopy()) {
              killedWorker.connectClient(urls, cluster.getBootstrap(), TIMEOUT);
              killedWorker.startWorker(dispatch.name, billing.name);
              driver.sendMessages(dispatch.createInput("held", "1", "sleep_ms", "600000"));
              TestQueue.waitUntil(() -> dispatch.readStats().leased() == 1);
              driver.startSends(inputs.subList(0, third));
              TestQueue.waitUntil(() -> results.readStats().storedTotal() > 0);
              pipelinesRunning.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
              driver.startSends(inputs.subList(third, 2 * third));
              brokerKill.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            }
            fallback.forwardAll();
            driver.startSends(inputs.subList(2 * third, inputs.size()));
            driver.startWorker(dispatch.name, billing.name);

            assertThat(driver.flushSends()).hasSameSizeAs(inputs).containsOnly("SAVED");
            results.waitForStoredCount(inputs.size() + 1);
          }
          assertThat(results.peekHeaders("held", "count")).containsExactly("1");
          for (int index = 0; index < keyCount; index++) {
            assertThat(results.peekBodies("k" + index)).isEqualTo(expected);
            assertThat(results.peekHeaders("k" + index, "count")).isEqualTo(expected);
            assertThat(
                    observer
                        .getLowLevelClient()
                        .readState(dispatch.name, "k" + index)
                        .join()
                        .orElseThrow())
                .asString(UTF_8)
                .isEqualTo(String.valueOf(roundCount));
          }
        });
  }

  @Test
  void refusedSendFailsAloneAndOthersKeepTheirBytes() {
    runInAllLanguages(
        driver -> {
          TestQueue input = createQueue();
          TestQueue output = createQueue();
          String key = "ü/\"\\ 🚢";
          List<byte[]> bodies = List.of(new byte[] {-1, 0}, new byte[0], key.getBytes(UTF_8));

          assertThat(
                  driver.sendMessages(
                      input.createInput(key, bodies.get(0)),
                      ClientProcess.Input.create("absent", key, new byte[1], Map.of()),
                      input.createInput(key, bodies.get(1)),
                      input.createInput("k".repeat(1025), "long key"),
                      input.createInput(key, bodies.get(2)),
                      input.createInput(null, "unkeyed"),
                      input.createInput(null, "unkeyed")))
              .containsExactly(
                  "SAVED", "QUEUE_NOT_FOUND", "SAVED", "TOO_LARGE", "SAVED", "SAVED", "SAVED");
          driver.startWorker(input.name, output.name);

          output.waitForStoredCount(5);
          assertThat(output.peekMessages(key))
              .map(StoredMessage::body)
              .containsExactlyElementsOf(bodies);
        });
  }

  @Test
  void namedProducerStopsAtAFailedSendAndResumes() {
    runInAllLanguages(
        driver -> {
          TestQueue queue = createQueue();
          long epoch = Long.parseLong(driver.openProducer(queue.name, 0).get(0));
          assertThat(
                  driver.sendMessages(
                      queue.createInput("k", "1"),
                      queue.createInput("k".repeat(1025), "2"),
                      queue.createInput("k", "3")))
              .containsExactly("SAVED", "TOO_LARGE", "SESSION_EXPIRED");

          assertThat(driver.openProducer(queue.name, epoch)).endsWith("2");
          assertThat(driver.sendMessages(queue.createInput("k", "2"))).containsExactly("SAVED");
          long lastEpoch = observer.getLowLevelClient().openProducer(queue.name).join().epoch();
          assertThat(driver.sendMessages(queue.createInput("k", "3")))
              .containsExactly("FENCED_EPOCH");
          observer.getAdminClient().getProducerAdmin().deleteProducer(queue.name, lastEpoch).join();

          assertThat(driver.openProducer(queue.name, epoch)).containsExactly("SESSION_EXPIRED");
          assertThat(queue.peekBodies("k")).containsExactly("1", "2");
        });
  }

  @Test
  void failedHandlerOrRefusedCommitDiscardsOnlyItsOwnEffects() {
    runInAllLanguages(
        driver -> {
          TestQueue input = createQueue();
          TestQueue output = createQueue();
          // These raise the worker's run length, so that the failures occur within runs.
          driver.startSends(Collections.nCopies(100, input.createInput("warm-up", "")));
          driver.startWorker(input.name, output.name);
          output.waitForStoredCount(100);

          driver.sendMessages(
              input.createInput("k", "a"),
              input.createInput("k", "b", "throw", "no truck"),
              input.createInput("k", "c", "nack", ""),
              input.createInput("k", "d", "delete_state", ""),
              input.createInput("k", "e"),
              input.createInput("refused", "a"),
              input.createInput("refused", "b"),
              input.createInput("refused", "c", "output_queue", "absent"),
              input.createInput("refused", "d"));

          input.waitForError("refused", "QUEUE_NOT_FOUND");
          output.waitForStoredCount(107);
          assertThat(output.peekBodies("refused")).containsExactly("a", "b");
          assertThat(output.peekBodies("k")).containsExactly("a", "b", "c", "d", "e");
          assertThat(output.peekHeaders("k", "count")).containsExactly("1", "2", "3", "4", "1");
          assertThat(output.peekHeaders("k", "attempt")).containsExactly("1", "2", "2", "1", "1");
        });
  }

  @Test
  void handlerDeadLettersOrParksOnItsFirstAttempt() {
    runInAllLanguages(
        driver -> {
          TestQueue deadLetters = createQueue();
          TestQueue input = createQueue(QueueOptions.DEFAULT.withDeadLetterQueue(deadLetters.name));
          TestQueue output = createQueue();
          driver.sendMessages(
              input.createInput("k", "a", "dead_letter", "malformed"),
              input.createInput("k", "b"),
              input.createInput("k", "c", "park", "needs review"));
          driver.startWorker(input.name, output.name);

          input.waitForError("k", "needs review");
          deadLetters.waitForStoredCount(1);
          assertThat(input.readStats().parkedKeys()).isEqualTo(1);
          assertThat(output.peekBodies("k")).containsExactly("b");
        });
  }

  @Test
  void lastAttemptAfterAnExpiryWaitsForRunningHandlers() {
    runInAllLanguages(
        driver -> {
          long leadMs = measureLeadOfLastAttemptMs(driver);
          // If the lease expired before the worker's first receive, the last attempt ran first.
          while (leadMs >= 1000) {
            leadMs = measureLeadOfLastAttemptMs(driver);
          }

          assertThat(leadMs).isNotPositive();
        });
  }

  /** The handler outlasts the test, so the last attempt waits for the whole pause of 5 s. */
  @Test
  void lastAttemptAfterAnExpiryWaitsForTheHandlerOfAnotherWorker() {
    runInAllLanguages(
        driver -> {
          TestQueue busy = createQueue();
          TestQueue input = createQueue(QueueOptions.DEFAULT.withMaxAttempts(2));
          TestQueue output = createQueue();
          driver.sendMessages(
              input.createInput("expired", ""), busy.createInput("slow", "", "sleep_ms", "600000"));
          ReceiveOptions options =
              ReceiveOptions.DEFAULT
                  .withWaitTime(TIMEOUT)
                  .withLeaseDuration(Duration.ofMillis(500));
          observer.getLowLevelClient().receive(input.name, options).join();
          driver.startWorker(busy.name, output.name);
          TestQueue.waitUntil(() -> busy.readStats().leased() == 1);
          // Its output shows that the worker has read the earlier delivery.
          driver.sendMessages(busy.createInput("later", ""));
          output.waitForStoredCount(1);
          TestQueue.waitUntil(() -> input.readStats().leased() == 0);
          long startNanos = System.nanoTime();

          driver.startWorker(input.name, output.name);

          output.waitForStoredCount(2);
          assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
              .isGreaterThan(Duration.ofSeconds(4));
        });
  }

  /** Returns how long before a handler of 1 s a last attempt was committed. */
  private long measureLeadOfLastAttemptMs(ClientProcess driver) {
    TestQueue input = createQueue(QueueOptions.DEFAULT.withMaxAttempts(2));
    TestQueue output = createQueue();
    driver.sendMessages(input.createInput("expired", ""));
    ReceiveOptions options =
        ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT).withLeaseDuration(Duration.ofMillis(500));
    observer.getLowLevelClient().receive(input.name, options).join();
    driver.sendMessages(input.createInput("slow", "", "sleep_ms", "1000"));
    driver.startWorker(input.name, output.name);

    output.waitForStoredCount(2);
    Instant slowTime = output.peekMessages("slow").get(0).storedAt();
    Instant lastAttemptTime = output.peekMessages("expired").get(0).storedAt();
    return Duration.between(lastAttemptTime, slowTime).toMillis();
  }

  @Test
  void outputInheritsAWellFormedTraceContext() {
    String parent = "00-" + "a".repeat(32) + "-" + "b".repeat(16) + "-01";
    runInAllLanguages(
        driver -> {
          TestQueue input = createQueue();
          TestQueue output = createQueue();
          driver.sendMessages(
              input.createInput("k", "a", "traceparent", parent),
              input.createInput("k", "b", "traceparent", parent + "-malformed"));
          driver.startWorker(input.name, output.name);

          output.waitForStoredCount(2);
          assertThat(output.peekHeaders("k", "traceparent")).containsExactly(parent, null);
        });
  }

  @Test
  void closeRenewsAndCommitsARunningHandlerAndSavesPendingSends() {
    runInAllLanguages(
        driver -> {
          TestQueue input = createQueue(SHORT_LEASE);
          TestQueue output = createQueue();
          driver.sendMessages(input.createInput("k", "slow", "sleep_ms", "2500"));
          driver.startWorker(input.name, output.name);
          TestQueue.waitUntil(() -> input.readStats().ready() == 0);
          // Handlers start in the order of their deliveries.
          driver.sendMessages(input.createInput("later", ""));
          TestQueue.waitUntil(() -> !output.peekBodies("later").isEmpty());

          driver.startSends(List.of(output.createInput("pending", "saved")));
          driver.closeClient(TIMEOUT);

          assertThat(driver.flushSends()).containsExactly("SAVED");
          assertThat(output.peekHeaders("k", "attempt")).containsExactly("1");
          assertThat(output.peekBodies("pending")).containsExactly("saved");
          assertThat(driver.sendMessages(input.createInput("k", "late")))
              .containsExactly("UNAVAILABLE");
        });
  }

  @Test
  void lostResponsesAreRetriedWithTheClusterIdAndTakeEffectOnce() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, input) -> {
          TestQueue output = createQueue();
          FaultyProxy.Action[] actions = {
            FaultyProxy.Action.DROP_RESPONSE,
            FaultyProxy.Action.REPLACE_RESPONSE,
            FaultyProxy.Action.FORWARD
          };
          proxy.setActions("/send", actions);
          assertThat(driver.sendMessages(input.createInput("k", "a"))).containsExactly("SAVED");
          proxy.setActions("/commits", actions);
          driver.startWorker(input.name, output.name);

          TestQueue.waitUntil(
              () ->
                  proxy.getRequests().stream()
                          .filter(request -> request.path().endsWith("/commits"))
                          .count()
                      == actions.length);
          input.waitForStoredCount(1);
          output.waitForStoredCount(1);
          assertThat(proxy.getRequests().stream().skip(1))
              .allMatch(request -> request.clusterId() != null);
        });
  }

  @Test
  void refusalAfterALostResponseIsUnknownAndTheSessionIsClosedBeforeLaterSends() {
    runThroughProxy(
        Duration.ofMillis(500),
        (driver, proxy, queue) -> {
          proxy.setActions("/send", FaultyProxy.Action.REFUSE);
          assertThat(driver.sendMessages(queue.createInput("k", "a")))
              .containsExactly("UNAVAILABLE");
          // The first two requests delete the fenced session and open the next.
          proxy.setActions(
              "",
              FaultyProxy.Action.FORWARD,
              FaultyProxy.Action.FORWARD,
              FaultyProxy.Action.DROP_RESPONSE,
              FaultyProxy.Action.REFUSE);
          assertThat(driver.sendMessages(queue.createInput("k", "b")))
              .containsExactly("OUTCOME_UNKNOWN");
          proxy.forwardAll();
          assertThat(driver.sendMessages(queue.createInput("k", "c"))).containsExactly("SAVED");

          assertThat(queue.peekBodies("k")).containsExactly("b", "c");
          assertThat(proxy.getRequests())
              .map(request -> request.path().replaceAll(".*/", ""))
              .endsWith("close", "producers", "send");
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLACE_WITH_PROBLEM", "REPLACE_WITH_REFUSAL"})
  void storedSendThatSeemsRefusedIsSavedAndKeepsItsSequence(FaultyProxy.Action action) {
    runThroughProxy(
        Duration.ofSeconds(2),
        (driver, proxy, queue) -> {
          proxy.setActions("/send", action);
          List<String> firstResults = driver.sendMessages(queue.createInput("k", "a"));
          proxy.forwardAll();

          assertThat(driver.sendMessages(queue.createInput("k", "b"))).containsExactly("SAVED");
          assertThat(queue.peekBodies("k")).containsExactly("a", "b");
          assertThat(firstResults).containsExactly("SAVED");
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLACE_WITH_PROBLEM", "REPLACE_WITH_REFUSAL"})
  void namedProducersStoredSendsThatSeemRefusedAreUnknown(FaultyProxy.Action action) {
    runThroughProxy(
        Duration.ofSeconds(2),
        (driver, proxy, queue) -> {
          driver.openProducer(queue.name, 0);
          proxy.setActions("/send", action);

          assertThat(driver.sendMessages(queue.createInput("k", "a")))
              .containsExactly("OUTCOME_UNKNOWN");
          assertThat(queue.peekBodies("k")).containsExactly("a");
        });
  }

  @Test
  void successThatNoBrokerSentIsRetried() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          proxy.setActions("/send", FaultyProxy.Action.FAKE_SUCCESS, FaultyProxy.Action.FORWARD);

          assertThat(driver.sendMessages(queue.createInput("k", "a"))).containsExactly("SAVED");
          assertThat(queue.peekBodies("k")).containsExactly("a");
        });
  }

  @Test
  void lateCopyOfARefusedSendStoresNothing() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          String lateQueue = queue.name + "-late";
          driver.sendMessages(queue.createInput("k", "a"));
          assertThat(
                  driver.sendMessages(
                      ClientProcess.Input.create(lateQueue, "k", new byte[1], Map.of())))
              .containsExactly("QUEUE_NOT_FOUND");
          observer.getAdminClient().createQueue(lateQueue, QueueOptions.DEFAULT).join();
          proxy.repeatRequestsContaining(lateQueue);

          assertThat(driver.sendMessages(queue.createInput("k", "c"))).containsExactly("SAVED");
          assertThat(queue.peekBodies("k")).containsExactly("a", "c");
          assertThat(
                  observer
                      .getAdminClient()
                      .getMessageAdmin()
                      .peekMessages(lateQueue, "k", 1)
                      .join())
              .isEmpty();
        });
  }

  @Test
  void lateCopyOfANamedProducersRefusedSendStoresNothing() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          String lateQueue = queue.name + "-late";
          long epoch = Long.parseLong(driver.openProducer(queue.name, 0).get(0));
          assertThat(
                  driver.sendMessages(
                      queue.createInput("k", "a"),
                      ClientProcess.Input.create(lateQueue, "k", new byte[1], Map.of()),
                      queue.createInput("k", "c")))
              .containsExactly("SAVED", "QUEUE_NOT_FOUND", "SESSION_EXPIRED");
          observer.getAdminClient().createQueue(lateQueue, QueueOptions.DEFAULT).join();
          proxy.repeatRequestsContaining(lateQueue);

          assertThat(driver.openProducer(queue.name, epoch)).endsWith("2");
          assertThat(queue.peekBodies("k")).containsExactly("a");
        });
  }

  @Test
  void storedSendWhoseCopyIsFencedIsUnknown() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          driver.openProducer(queue.name, 0);
          proxy.duplicateSends(() -> observer.getLowLevelClient().openProducer(queue.name).join());

          assertThat(driver.sendMessages(queue.createInput("k", "a")))
              .containsExactly("OUTCOME_UNKNOWN");
          assertThat(driver.sendMessages(queue.createInput("k", "b")))
              .containsExactly("FENCED_EPOCH");
          assertThat(queue.peekBodies("k")).containsExactly("a");
        });
  }

  @Test
  void manyRefusedSendsAndALostResponseCostTheValidSendsFewRequests() {
    int roundCount = 300;
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          List<String> bodies = IntStream.range(0, roundCount).mapToObj(String::valueOf).toList();
          List<ClientProcess.Input> inputs = new ArrayList<>();
          List<String> expected = new ArrayList<>();
          for (String body : bodies) {
            inputs.add(queue.createInput("k", body));
            inputs.add(ClientProcess.Input.create("absent", "k", new byte[1], Map.of()));
            inputs.add(queue.createInput("k".repeat(1025), body));
            expected.addAll(List.of("SAVED", "QUEUE_NOT_FOUND", "TOO_LARGE"));
          }
          proxy.setActions("/send", FaultyProxy.Action.DROP_RESPONSE, FaultyProxy.Action.FORWARD);

          driver.startSends(inputs);

          assertThat(driver.flushSends()).isEqualTo(expected);
          assertThat(queue.peekBodies("k")).isEqualTo(bodies);
          assertThat(proxy.getRequests()).hasSizeLessThan(roundCount);
        });
  }

  @Test
  void leaseWhoseCommitTimesOutIsReturnedWithoutAnAttempt() {
    runThroughProxy(
        Duration.ofMillis(100),
        (driver, proxy, output) -> {
          // The lease outlasts the test, so a worker that keeps or drops it gets no second
          // delivery.
          TestQueue input =
              createQueue(QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMinutes(10)));
          observer.openProducer().send(input.name, "k", new byte[0]).join();
          proxy.setActions("/commits", FaultyProxy.Action.REFUSE);
          driver.startWorker(input.name, output.name);
          TestQueue.waitUntil(
              () ->
                  proxy.getRequests().stream()
                      .anyMatch(request -> request.path().endsWith("/release")));
          proxy.forwardAll();

          output.waitForStoredCount(1);
          assertThat(output.peekHeaders("k", "attempt")).containsExactly("1");
        });
  }

  @Test
  void leaseThatCanBeNeitherCommittedNorReturnedIsLeftToExpire() {
    runThroughProxy(
        Duration.ofMillis(100),
        (driver, proxy, output) -> {
          TestQueue input =
              createQueue(QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMillis(500)));
          observer.openProducer().send(input.name, "k", new byte[0]).join();
          proxy.refusePaths("/commits", "/release");
          driver.startWorker(input.name, output.name);

          input.waitForError("k", "expired");
        });
  }

  @Test
  void expiredSessionIsReplaced() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          driver.sendMessages(queue.createInput("k", "a"));
          List<FaultyProxy.Request> requests = proxy.getRequests();
          String producerId =
              requests.get(requests.size() - 1).path().replaceAll("/v1/producers/|/send", "");
          observer.getLowLevelClient().closeAnonymousSession(producerId).join();

          assertThat(driver.sendMessages(queue.createInput("k", "b"))).containsExactly("SAVED");
          assertThat(queue.peekBodies("k")).containsExactly("a", "b");
        });
  }
}
