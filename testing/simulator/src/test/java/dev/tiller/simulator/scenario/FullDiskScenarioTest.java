package dev.tiller.simulator.scenario;

import static dev.tiller.client.ErrorCode.OVERLOADED;
import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.disk.SimulatedDisk;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The simulator fails a test in which a broker halts for lack of space. */
class FullDiskScenarioTest {
  private static final int CAPACITY_BYTES = 4 << 20;
  private static final int RESERVE_BYTES = CAPACITY_BYTES / 4;
  private static final int SMALL_CAPACITY_BYTES = 2 << 20;
  private static final int BODY_BYTES = 16_000;

  /** Without a limit, the amplifier would use the whole reserve within a few ticks. */
  private static final int HANDLER_COUNT = 8;

  private static final List<String> CYCLE_QUEUES = List.of("ping", "pong");

  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("queue-memory-bytes", "10000000"),
          Map.entry("replication.checkpoints.buffer-bytes", "65536"),
          Map.entry("replication.checkpoints.max-buffer-bytes", "1048576"),
          Map.entry("replication.checkpoints.wal-bytes", "131072"),
          Map.entry("replication.disk.max-retained-wal-bytes", "500000"),
          Map.entry("replication.raft.max-inflight-bytes", "262144"),
          Map.entry("replication.raft.max-cached-bytes", "262144"),
          Map.entry("replication.snapshots.bytes-per-second", "2000000"),
          Map.entry("wal.max-spare-bytes", Integer.toString(CAPACITY_BYTES / 6)),
          Map.entry("wal.buffer-bytes", "16384"),
          Map.entry("wal.max-segment-bytes", "16384"));

  static Stream<Pipeline> createPipelines() {
    return Pipeline.createConfiguredPipelines(SETTINGS);
  }

  static Stream<Pipeline> createPipelinesThatRetainTheLog() {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.put("replication.disk.max-retained-wal-bytes", "100000000");
    settings.put("replication.disk.wal-retention-ms", "10000");
    return Pipeline.createConfiguredPipelines(settings);
  }

  /** Follows "A full disk" in {@code docs/operations.md}. */
  @ParameterizedTest
  @MethodSource("createPipelines")
  void sendsResumeAfterAmplifyingQueuesArePurgedOrDeleted(Pipeline pipeline) {
    pipeline.listBrokers().forEach(broker -> broker.getDisk().setCapacityBytes(CAPACITY_BYTES));
    Map<String, String> expectedStates = pipeline.saveOnManyKeys(20);
    Application amplifier = startAmplifier(pipeline);
    awaitLastCommit(pipeline);
    Producer producer = pipeline.startApplication().client().openProducer();
    assertThat(pipeline.awaitErrorCode(producer.send(createMessage(KEY, "x"))))
        .isEqualTo(OVERLOADED);

    verifyRemainingReserve(pipeline);
    // Space that was freed meanwhile can admit more commits.
    long commitCount = awaitLastCommit(pipeline);
    verifyRemainingReserve(pipeline);
    amplifier.getProcess().kill();
    pipeline.listBrokers().forEach(broker -> broker.crashProcess(true));
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
    pipeline.verifyEffects(expectedStates);

    QueueStats deleted = pipeline.getStats("pong");
    long purgedCount =
        pipeline.awaitResult(pipeline.getAdmin().getMessageAdmin().purgeQueue("ping", count -> {}));
    pipeline.awaitResult(pipeline.getAdmin().deleteQueue("pong"));

    assertThat(purgedCount + deleted.ready() + deleted.leased()).isEqualTo(1 + commitCount);
    pipeline.awaitResult(producer.send(createMessage(KEY, "a")));
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void emptiedBrokerIsRebuiltFromFullDisksWhileItsShardsWaitForIt(Pipeline pipeline) {
    pipeline.listBrokers().forEach(broker -> broker.getDisk().setCapacityBytes(CAPACITY_BYTES));
    Application amplifier = startAmplifier(pipeline);
    awaitLastCommit(pipeline);
    amplifier.getProcess().kill();
    // Freed space can admit a commit that was in flight at the kill.
    long commitCount = awaitLastCommit(pipeline);

    pipeline.listBrokers().forEach(broker -> broker.crashProcess(true));
    pipeline.listBrokers().get(2).getDisk().eraseData();
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
    pipeline.runUntil(
        () ->
            pipeline.listBrokers().stream()
                .allMatch(broker -> broker.findBroker().getReplicaHost().isReady()));
    pipeline.verifyEffects(Map.of());

    assertThat(awaitLastCommit(pipeline)).isEqualTo(commitCount);
  }

  @ParameterizedTest
  @MethodSource("createPipelinesThatRetainTheLog")
  void smallerFollowerThatMissedMoreLogThanFitsCatchesUpAfterAPurge(Pipeline pipeline) {
    SimulatedBroker follower = pipeline.listReplicas(INPUT).get(2);
    follower.getDisk().setCapacityBytes(SMALL_CAPACITY_BYTES);
    follower.crashProcess(false);
    Producer producer = pipeline.startApplication().client().openProducer();
    pipeline.awaitResult(producer.send(INPUT, KEY, new byte[0]));
    pipeline.awaitResult(
        CompletableFuture.allOf(
            Stream.generate(() -> producer.send(INPUT, KEY, new byte[BODY_BYTES]))
                .limit(2 * SMALL_CAPACITY_BYTES / BODY_BYTES)
                .toArray(CompletableFuture[]::new)));

    follower.startProcess();
    pipeline.runForMs(3000);
    pipeline.awaitResult(pipeline.getAdmin().getMessageAdmin().purgeQueue(INPUT, count -> {}));

    pipeline.verifyEffects(Map.of());
    pipeline.awaitResult(producer.send(createMessage(KEY, "a")));
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @ScenarioTest
  void brokersWaitWhileAnotherProgramOccupiesAllSpace(Pipeline pipeline) {
    Map<String, String> expectedStates = pipeline.saveOnManyKeys(20);

    pipeline.listBrokers().forEach(broker -> broker.getDisk().setFreeBytes(0));
    pipeline.startApplication().client().newWorker(INPUT).start(Pipeline::stageEffects);
    pipeline.runForMs(5000);
    pipeline.listBrokers().forEach(broker -> broker.crashProcess(true));
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(5000);
    assertThat(pipeline.listBrokers()).allMatch(broker -> broker.findBroker() != null);

    pipeline
        .listBrokers()
        .forEach(broker -> broker.getDisk().setFreeBytes(SimulatedDisk.AMPLE_FREE_BYTES));
    pipeline.verifyEffects(expectedStates);
  }

  private static void verifyRemainingReserve(Pipeline pipeline) {
    assertThat(pipeline.listBrokers())
        .allSatisfy(
            broker -> assertThat(broker.getDisk().getFreeBytes()).isGreaterThan(RESERVE_BYTES / 4));
  }

  /** Starts two queues whose commits each output two messages to the other. */
  private static Application startAmplifier(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    for (String queue : CYCLE_QUEUES) {
      pipeline.awaitResult(pipeline.getAdmin().createQueue(queue, QueueOptions.DEFAULT));
    }
    for (String queue : CYCLE_QUEUES) {
      String target = CYCLE_QUEUES.get(1 - CYCLE_QUEUES.indexOf(queue));
      application
          .client()
          .newWorker(queue)
          .concurrency(HANDLER_COUNT)
          .start(
              (message, transaction) -> {
                transaction.send(target, null, message.body());
                transaction.send(target, null, message.body());
              });
    }
    pipeline.saveMessage(Message.of("ping", KEY, new byte[BODY_BYTES]));
    return application;
  }

  /** Returns the number of the amplifier's commits once it has stopped rising. */
  private static long awaitLastCommit(Pipeline pipeline) {
    long previousCount;
    long commitCount = 0;
    do {
      previousCount = commitCount;
      pipeline.runForMs(3000);
      commitCount =
          CYCLE_QUEUES.stream().mapToLong(queue -> pipeline.getStats(queue).committedTotal()).sum();
    } while (commitCount > previousCount);
    return commitCount;
  }
}
