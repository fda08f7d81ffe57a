package dev.tiller.simulator.scenario;

import static dev.tiller.client.ErrorCode.LEASE_EXPIRED;
import static dev.tiller.client.ErrorCode.OUTCOME_UNKNOWN;
import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.LEASE_MS;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerException;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

class LeaseScenarioTest {
  private final List<ReceivedMessage> deliveries = new ArrayList<>();
  private final List<Optional<ErrorCode>> commitErrors = new ArrayList<>();

  @ScenarioTest
  void commitRetriedAfterALostReplyAFailoverAndItsDeadlineIsNotRejected(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    Application application = pipeline.startApplication(replicas.subList(1, replicas.size()));
    pipeline.awaitResult(commitDelivery(application, receiveDelivery(pipeline, application), "a"));
    Delivery delivery = receiveDelivery(pipeline, application);

    // A follower still answers the lookup of the output queue, so the commit is transmitted.
    pipeline.blockPath(replicas.get(0).getProcess(), application.getProcess(), 2L * LEASE_MS);
    CompletableFuture<CommitReceipt> original = commitDelivery(application, delivery, "ab");
    pipeline.runForMs(500);
    pipeline.blockReplies(application, 2L * LEASE_MS);
    pipeline.replaceLeader(INPUT);
    assertThat(pipeline.awaitErrorCode(original)).isEqualTo(OUTCOME_UNKNOWN);
    pipeline.runForMs(LEASE_MS);
    CompletableFuture<CommitReceipt> retry = commitDelivery(application, delivery, "ab");

    assertThat(pipeline.awaitResult(retry).duplicate()).isTrue();
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void expiredLeaseCannotCommitRenewOrNackWhileItsClientHoldsTheNextOne(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a");
    Application application = pipeline.startApplication();
    LowLevelClient requests = application.getRequests();
    Delivery expired = receiveDelivery(pipeline, application);
    pipeline.runForMs(LEASE_MS + 1000);
    Delivery current = receiveDelivery(pipeline, application);

    assertThat(current.messageId()).isEqualTo(expired.messageId());
    assertThat(current.fencingToken()).isGreaterThan(expired.fencingToken());
    for (CompletableFuture<?> operation :
        List.of(
            commitDelivery(application, expired, "stale"),
            requests.renew(expired.lease(), Duration.ZERO),
            requests.nack(expired.lease(), Duration.ZERO, ""))) {
      assertThat(pipeline.awaitErrorCode(operation)).isEqualTo(LEASE_EXPIRED);
    }
    assertThat(pipeline.awaitResult(commitDelivery(application, current, "a")).duplicate())
        .isFalse();
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @ScenarioTest
  void pausedWorkerCannotCommitAfterItsReplacement(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a");
    Application application = pipeline.startApplication();
    startWorker(pipeline, application, 1000);

    application.getProcess().pauseForMs(2L * LEASE_MS);
    pipeline.drainQueue(INPUT);
    pipeline.runUntil(() -> !commitErrors.isEmpty());

    assertThat(commitErrors.get(0)).contains(LEASE_EXPIRED);
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @ScenarioTest
  void formerLeaderThatResumesRevokesNoLease(Pipeline pipeline) {
    Map<String, String> expectedStates = pipeline.saveOnManyKeys(4);
    startWorker(pipeline, pipeline.startApplication(), 25_000);
    pipeline.runUntil(() -> deliveries.size() == expectedStates.size());

    pipeline.listReplicas(INPUT).get(0).getProcess().pauseForMs(20_000);
    pipeline.runUntil(() -> commitErrors.size() >= expectedStates.size());

    assertThat(commitErrors).allMatch(Optional::isEmpty);
    assertThat(deliveries).hasSize(expectedStates.size());
    pipeline.verifyEffects(expectedStates);
  }

  @ScenarioTest
  void delayedResubscriptionRevokesNoLeaseThatAReceiveHasReturned(Pipeline pipeline) {
    int shardId = pipeline.findShard(INPUT).shardId();
    SimulatedBroker successor = pipeline.listReplicas(INPUT).get(1);
    Application application = pipeline.startApplication(List.of(successor));
    Duration duration = Duration.ofSeconds(30);
    ReceiveOptions options =
        ReceiveOptions.DEFAULT.withWaitTime(duration).withLeaseDuration(duration);
    CompletableFuture<List<Delivery>> receive = application.getRequests().receive(INPUT, options);
    pipeline.runForMs(1000);

    // The first Subscribe to the successor arrives after its repetition, which another broker
    // relays.
    int delayMs = 10_000;
    pipeline.blockPath(application.getProcess(), successor.getProcess(), delayMs);
    pipeline.transferLeadership(shardId, successor);
    pipeline.saveMessages(KEY, "a");
    Delivery delivery = pipeline.awaitResult(receive).get(0);
    pipeline.runForMs(delayMs);

    assertThat(pipeline.awaitErrorCode(commitDelivery(application, delivery, "a"))).isNull();
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @ScenarioTest
  void subscriptionThatAPartitionDelaysCostsNoAttempt(Pipeline pipeline) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    Application application = pipeline.startApplication(List.of(replicas.get(1)));
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ZERO);
    assertThat(pipeline.awaitResult(application.getRequests().receive(INPUT, options))).isEmpty();
    pipeline.saveMessages(KEY, "a");

    // The Subscribe is sent during a partition, and arrives when its sender gets no more responses.
    pipeline.blockPath(application.getProcess(), replicas.get(0).getProcess(), 600);
    CompletableFuture<List<Delivery>> receive = application.getRequests().receive(INPUT, options);
    pipeline.runForMs(400);
    pipeline.blockReplies(application, 100L * LEASE_MS);
    pipeline.runForMs(400);
    for (SimulatedBroker broker : replicas) {
      pipeline.blockPath(application.getProcess(), broker.getProcess(), 100L * LEASE_MS);
    }
    assertThat(pipeline.awaitErrorCode(receive)).isNotNull();
    pipeline.runForMs(2L * LEASE_MS);

    assertThat(
            pipeline.awaitResult(pipeline.startApplication().getRequests().receive(INPUT, options)))
        .map(Delivery::attempt)
        .containsExactly(1);
  }

  @ScenarioTest
  void changedQueueSettingsEndNoLeaseOfARenewingWorker(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a");
    startWorker(pipeline, pipeline.startApplication(), 2L * LEASE_MS);

    QueueOptions options =
        QueueOptions.DEFAULT
            .withLeaseDuration(Duration.ofMillis(LEASE_MS / 6))
            .withMaxAttempts(1)
            .withMaxDepth(1)
            .withMaxHoldTime(Duration.ofMillis(3L * LEASE_MS));
    pipeline.awaitResult(pipeline.getAdmin().updateQueue(INPUT, options));
    pipeline.runUntil(() -> !commitErrors.isEmpty());

    assertThat(commitErrors).isEqualTo(List.of(Optional.empty()));
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @ScenarioTest
  void closingWorkerRenewsAndCommitsButFetchesNothing(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a");
    Worker worker = startWorker(pipeline, pipeline.startApplication(), 3L * LEASE_MS);

    CompletableFuture<Void> closed = worker.closeAsync(Duration.ofSeconds(30));
    pipeline.saveMessages("other", "x");
    pipeline.awaitResult(closed);

    assertThat(deliveries).hasSize(1);
    assertThat(commitErrors).isEqualTo(List.of(Optional.empty()));
    pipeline.verifyEffects(Map.of(KEY, "a", "other", "x"));
  }

  @ScenarioTest
  void closeWithoutBrokersMeetsItsDeadlineAndResolvesEveryOperation(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    pipeline.awaitResult(producer.send(createMessage(KEY, "a")));
    startWorker(pipeline, application, 3L * LEASE_MS);
    pipeline.listBrokers().forEach(broker -> broker.crashProcess(true));

    CompletableFuture<SendReceipt> send = producer.send(createMessage(KEY, "b"));
    CompletableFuture<Void> closed = application.client().closeAsync(Duration.ofSeconds(30));
    pipeline.runForMs(30_010);

    assertThat(closed).isCompleted();
    assertThat(send).isCompletedExceptionally();
    assertThat(commitErrors).hasSize(1).allMatch(Optional::isPresent);
  }

  /** Starts a worker and waits for its first delivery. */
  private Worker startWorker(Pipeline pipeline, Application application, long handlerMs) {
    Worker worker =
        application
            .client()
            .newWorker(INPUT)
            .concurrency(16)
            .onCommit(
                (message, failure) ->
                    commitErrors.add(Optional.ofNullable(failure).map(TillerException::getCode)))
            .startAsync(application.createHandler(handlerMs, deliveries::add));
    pipeline.runUntil(() -> !deliveries.isEmpty());
    return worker;
  }

  private static Delivery receiveDelivery(Pipeline pipeline, Application application) {
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(5));
    return pipeline.awaitResult(application.getRequests().receive(INPUT, options)).get(0);
  }

  private static CompletableFuture<CommitReceipt> commitDelivery(
      Application application, Delivery delivery, String state) {
    return application
        .getRequests()
        .commit(
            delivery.lease(),
            StateChange.set(state.getBytes(UTF_8)),
            List.of(Message.of(OUTPUT, KEY, delivery.body())));
  }
}
