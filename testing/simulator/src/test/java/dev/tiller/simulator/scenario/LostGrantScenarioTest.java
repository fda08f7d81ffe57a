package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Delivery;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A consumer stops while a grant is on its way, and then its connection fails. */
class LostGrantScenarioTest {
  private static final Duration LEASE_DURATION = Duration.ofMinutes(5);
  private static final ReceiveOptions OPTIONS =
      ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(10));

  private final List<String> bodies = new ArrayList<>();

  @ScenarioTest
  void endedReceiveRevokesItsLostGrant(Pipeline pipeline) {
    Application application = startApplication(pipeline);
    CompletableFuture<?> receive = application.getRequests().receive(INPUT, OPTIONS);

    loseGrant(pipeline, application, () -> receive.cancel(false));

    assertFirstAttemptIsReady(pipeline);
  }

  @ScenarioTest
  void revocationDoesNotRetainTheResultOfItsReceive(Pipeline pipeline) {
    Application application = startApplication(pipeline);
    WeakReference<CompletableFuture<?>> receive =
        new WeakReference<>(application.getRequests().receive(INPUT, OPTIONS.withMaxMessages(2)));
    pipeline.runForMs(1000);
    pipeline
        .listBrokers()
        .forEach(
            broker -> pipeline.blockPath(application.getProcess(), broker.getProcess(), 30_000));
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(20_000);

    System.gc();

    assertThat(receive.get()).isNull();
    assertThat(pipeline.getStats(INPUT).leased()).isEqualTo(1);
    pipeline.runForMs(30_000);
    assertThat(pipeline.getStats(INPUT).leased()).as("after the revocation").isEqualTo(1);
  }

  @ScenarioTest
  void closedWorkerRevokesItsLostGrantAtANewLeader(Pipeline pipeline) {
    Application application = startApplication(pipeline);
    Worker worker = startWorker(application);
    pipeline.saveMessages("held", "h");

    loseGrant(pipeline, application, () -> pipeline.awaitResult(worker.closeAsync(Duration.ZERO)));
    pipeline.replaceLeader(INPUT);

    assertFirstAttemptIsReady(pipeline);
  }

  @ScenarioTest
  void pausedWorkerRevokesOnlyItsLostGrantAndThenUnsubscribes(Pipeline pipeline) {
    Application application = startApplication(pipeline);
    Worker worker = startWorker(application);
    pipeline.saveMessages("held", "h");

    loseGrant(pipeline, application, () -> assertThat(worker.pause()).isNotDone());
    pipeline.runForMs(10_000);

    assertThat(bodies).containsExactly("h");
    assertThat(pipeline.getStats(INPUT).leased()).isEqualTo(1);
    assertThat(pipeline.awaitResult(pipeline.getAdmin().getMessageAdmin().listWorkers(INPUT)))
        .isEmpty();
    assertFirstAttemptIsReady(pipeline);
  }

  @ScenarioTest
  void workerThatResumesDuringTheRevocationReceivesTheMessage(Pipeline pipeline) {
    Application application = startApplication(pipeline);
    Worker worker = startWorker(application);
    loseGrant(pipeline, application, () -> assertThat(worker.pause()).isNotDone());
    pipeline.runForMs(3000);
    assertThat(pipeline.getStats(INPUT).leased()).isZero();

    worker.resume();
    pipeline.runForMs(1000);

    assertThat(bodies).containsExactly("a");
  }

  @Test
  void lostGrantCostsNoAttemptAfterAPartitionOf50Seconds() {
    verifyAttemptAfterPartition(50_000);
  }

  @Test
  void lostGrantCostsNoAttemptAfterAPartitionOf70Seconds() {
    verifyAttemptAfterPartition(70_000);
  }

  @Test
  void lostGrantCostsNoAttemptAfterAPartitionOfAlmostItsLease() {
    verifyAttemptAfterPartition(LEASE_DURATION.minusSeconds(30).toMillis());
  }

  @Test
  void lostGrantCostsOneAttemptAfterAPartitionBeyondItsLease() {
    Pipeline pipeline = loseGrantInPartition(LEASE_DURATION.plusSeconds(30).toMillis());

    QueueStats stats = pipeline.getStats(INPUT);
    assertThat(stats.failedAttemptTotal()).isEqualTo(1);
    assertThat(stats.ready()).isEqualTo(1);
  }

  @Test
  void revocationSurvivesAResetAfterAPartitionOf40Seconds() {
    verifyRevocationAfterReset(40_000);
  }

  @Test
  void revocationSurvivesAResetAfterAPartitionOf70Seconds() {
    verifyRevocationAfterReset(70_000);
  }

  @Test
  void workerOfSeveralQueuesRevokesItsLostGrant() {
    verifyRevocationWithOtherQueues(/* deletesOtherQueues= */ false, Worker::pause);
  }

  @Test
  void revocationSurvivesTheDeletionOfOtherQueues() {
    verifyRevocationWithOtherQueues(/* deletesOtherQueues= */ true, Worker::pause);
  }

  @Test
  void revocationOfAClosedWorkerSurvivesTheDeletionOfOtherQueues() {
    verifyRevocationWithOtherQueues(
        /* deletesOtherQueues= */ true, worker -> worker.closeAsync(Duration.ZERO));
  }

  @ScenarioTest
  void closingClientRevokesItsLostGrant(Pipeline pipeline) {
    Application application = startApplication(pipeline);
    startWorker(application);
    loseGrant(pipeline, application, () -> assertThat(closeClient(application)).isNotDone());

    assertFirstAttemptIsReady(pipeline);
    pipeline.runForMs(7000);
    assertClientIsClosed(pipeline, application);
  }

  @ScenarioTest
  void closeWaitsForAnUnreachableShardForOneRequestTimeout(Pipeline pipeline) {
    Application application = startApplication(pipeline);
    startWorker(application);
    loseGrant(pipeline, application, () -> assertThat(closeClient(application)).isNotDone());
    blockRequests(pipeline, application, 60_000);
    pipeline.runForMs(10_000);

    assertClientIsClosed(pipeline, application);
  }

  private static CompletableFuture<Void> closeClient(Application application) {
    return application.client().closeAsync(Duration.ofSeconds(30));
  }

  private static void assertClientIsClosed(Pipeline pipeline, Application application) {
    CompletableFuture<Void> closed = closeClient(application);
    pipeline.runForMs(100);
    assertThat(closed).isDone();
  }

  private static void blockRequests(Pipeline pipeline, Application application, long durationMs) {
    pipeline
        .listBrokers()
        .forEach(
            broker ->
                pipeline.blockPath(application.getProcess(), broker.getProcess(), durationMs));
  }

  private static void verifyAttemptAfterPartition(long partitionMs) {
    assertFirstAttemptIsReady(loseGrantInPartition(partitionMs));
  }

  private static Pipeline loseGrantInPartition(long partitionMs) {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    Application application = startApplication(pipeline);
    CompletableFuture<?> receive = application.getRequests().receive(INPUT, OPTIONS);
    loseGrant(pipeline, application, () -> receive.cancel(false));
    startPartition(pipeline, application, partitionMs);
    pipeline.runForMs(LEASE_DURATION.plusMinutes(1).toMillis());
    return pipeline;
  }

  private static void verifyRevocationAfterReset(long partitionMs) {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    Application application = startApplication(pipeline);
    int shardId = pipeline.findShard(INPUT).shardId();
    CompletableFuture<?> receive = application.getRequests().receive(INPUT, OPTIONS);
    loseGrant(pipeline, application, () -> receive.cancel(false));
    AtomicBoolean wasReset = new AtomicBoolean();
    pipeline
        .getNetwork()
        .setRequestListener(
            sent -> {
              Request request = ProtobufRequest.unwrapRequest(sent.body());
              if (sent.shardId() == shardId
                  && request.hasSubscribe()
                  && !request.getTicket().equals(Ticket.getDefaultInstance())
                  && !wasReset.getAndSet(true)) {
                application
                    .thread()
                    .schedule(
                        0, () -> pipeline.getNetwork().refuseConnections(sent.targetHost(), 1));
              }
            });

    startPartition(pipeline, application, partitionMs);
    pipeline.runForMs(LEASE_DURATION.plusMinutes(1).toMillis());

    if (!wasReset.get()) {
      throw new IllegalStateException("No subscription with a ticket was sent to shard " + shardId);
    }
    assertFirstAttemptIsReady(pipeline);
  }

  private static void verifyRevocationWithOtherQueues(
      boolean deletesOtherQueues, Function<Worker, CompletableFuture<?>> stopWorker) {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    List<String> otherQueues = IntStream.range(0, 8).mapToObj(index -> "other" + index).toList();
    otherQueues.forEach(
        queue ->
            pipeline.awaitResult(pipeline.getAdmin().createQueue(queue, QueueOptions.DEFAULT)));
    Application application = startApplication(pipeline);
    Worker worker =
        application
            .client()
            .newWorker(Stream.concat(Stream.of(INPUT), otherQueues.stream()).toList())
            .concurrency(16)
            .start(Pipeline::stageEffects);
    loseGrant(pipeline, application, () -> assertThat(stopWorker.apply(worker)).isNotDone());
    startPartition(pipeline, application, 10_000);
    if (deletesOtherQueues) {
      otherQueues.forEach(queue -> pipeline.awaitResult(pipeline.getAdmin().deleteQueue(queue)));
    }

    pipeline.runForMs(LEASE_DURATION.plusMinutes(1).toMillis());

    assertFirstAttemptIsReady(pipeline);
  }

  private static void startPartition(Pipeline pipeline, Application application, long durationMs) {
    blockRequests(pipeline, application, durationMs);
    pipeline.blockReplies(application, durationMs);
  }

  private static void assertFirstAttemptIsReady(Pipeline pipeline) {
    List<Delivery> deliveries =
        pipeline.awaitResult(
            pipeline.startApplication().getRequests().receive(INPUT, OPTIONS.withMaxMessages(2)));
    assertThat(deliveries).map(Pipeline::decodeBody).containsExactly("a");
    assertThat(deliveries).map(Delivery::attempt).containsExactly(1);
  }

  /** A lease expires only in a test that runs for {@link #LEASE_DURATION}. */
  private static Application startApplication(Pipeline pipeline) {
    QueueOptions options = QueueOptions.DEFAULT.withLeaseDuration(LEASE_DURATION);
    pipeline.awaitResult(pipeline.getAdmin().updateQueue(INPUT, options));
    return pipeline.startApplication();
  }

  private Worker startWorker(Application application) {
    return application
        .client()
        .newWorker(INPUT)
        .concurrency(2)
        .startAsync(
            application.createHandler(60_000, message -> bodies.add(Pipeline.decodeBody(message))));
  }

  private static void loseGrant(Pipeline pipeline, Application application, Runnable stopConsumer) {
    pipeline.runForMs(1000);
    long leasedCount = pipeline.getStats(INPUT).leased();
    pipeline.blockReplies(application, 1000);
    pipeline.saveMessages(KEY, "a");
    stopConsumer.run();
    pipeline.runForMs(100);
    assertThat(pipeline.getStats(INPUT).leased()).isEqualTo(leasedCount + 1);
    pipeline.resetConnections(application);
  }
}
