package dev.tiller.simulator.scenario;

import static dev.tiller.client.ErrorCode.UNAVAILABLE;
import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.BrokerMetrics;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Follows the procedures of docs/recovery.md and docs/operations.md, and counts the effects. */
class RecoveryProcedureTest {
  @ScenarioTest
  void disksAreReplacedOneAfterAnother(Pipeline pipeline) {
    for (SimulatedBroker broker : pipeline.listBrokers()) {
      int brokerId = describeBroker(pipeline, broker).brokerId();
      pipeline.saveMessages(KEY, "a");

      broker.crashProcess(false);
      broker.getDisk().eraseData();
      pipeline.saveMessages(KEY, "b");
      startAndAwaitReadiness(pipeline, broker);

      assertThat(describeBroker(pipeline, broker).brokerId()).isEqualTo(brokerId);
    }
    pipeline.verifyEffects(Map.of(KEY, "ababab"));
  }

  @ScenarioTest
  void rollingRestartThatAwaitsVerificationNeverMakesAShardWait(Pipeline pipeline) {
    for (SimulatedBroker broker : pipeline.listBrokers()) {
      broker.crashProcess(false);
      pipeline.saveMessages(KEY, "a");
      startAndAwaitReadiness(pipeline, broker);
    }
    pipeline.verifyEffects(Map.of(KEY, "aaa"));
  }

  @ScenarioTest
  void waitingShardResumesWhenTheUnreachableBrokerIsBack(Pipeline pipeline) {
    stopThirdBrokerAndRestartSecond(pipeline);

    pipeline.listBrokers().get(2).startProcess();

    pipeline.saveMessages(KEY, "c");
    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  /** The demotion that follows a vouch would make a second one needless. */
  static Stream<Pipeline> createPipelinesWithoutDemotion() {
    return Pipeline.createConfiguredPipelines(Map.of("replication.raft.demotion-ticks", "1000000"));
  }

  @ParameterizedTest
  @MethodSource("createPipelinesWithoutDemotion")
  void waitingShardResumesAfterAVouchUntilThatBrokerRestartsAgain(Pipeline pipeline) {
    SimulatedBroker restarted = stopThirdBrokerAndRestartSecond(pipeline);

    assertThat(vouchForDisk(pipeline, restarted)).isNotEmpty();

    pipeline.saveMessages(KEY, "c");
    for (String queue : List.of(INPUT, OUTPUT)) {
      pipeline.drainQueue(queue);
      assertThat(pipeline.readState(queue, KEY)).isEqualTo("abc");
    }
    restarted.crashProcess(false);
    restarted.startProcess();
    assertShardsWait(pipeline, restarted, "broker 3 is unreachable");
  }

  @ScenarioTest
  void waitReasonNamesTheDemotionThatAVouchCannotEnd(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    brokers.get(1).crashProcess(false);
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(15_000);
    brokers.get(2).crashProcess(false);
    brokers.get(1).startProcess();
    pipeline.runForMs(3000);

    vouchForDisk(pipeline, brokers.get(1));

    assertShardsWait(pipeline, brokers.get(0), "broker 2 was demoted");
    assertThat(describeBroker(pipeline, brokers.get(0)).replicas())
        .allMatch(replica -> replica.blockedByDemotion());
    assertShardsWait(pipeline, brokers.get(0), "broker 3 is unreachable");
    brokers.get(2).startProcess();
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @ScenarioTest
  void shardWithTwoEmptyDisksWaitsDespiteAVouchUntilOneOfThemIsPutBack(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    brokers.forEach(broker -> broker.crashProcess(true));
    brokers.get(1).getDisk().takeBackup();
    brokers.subList(1, 3).forEach(broker -> broker.getDisk().eraseData());
    brokers.forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(3000);

    brokers.forEach(broker -> vouchForDisk(pipeline, broker));
    assertShardsWait(pipeline, brokers.get(0), "broker 2");

    brokers.get(1).crashProcess(false);
    brokers.get(1).getDisk().restoreBackup();
    brokers.get(1).startProcess();
    pipeline.saveMessages(KEY, "c");
    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  @ScenarioTest
  void clusterStatusDistinguishesReplicasThatCannotBeVouchedFor(Pipeline pipeline) {
    int shardId = pipeline.findShard(INPUT).shardId();
    // The bits are drawn at random, and some hit a record that is not needed.
    for (int round = 0; round < 20 && pipeline.findShard(INPUT).reason().isEmpty(); round++) {
      pipeline.saveMessages(KEY, "abcdefgh");
      pipeline.listBrokers().forEach(broker -> broker.damageWalRecord(shardId));
      pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
      pipeline.runForMs(5000);
    }

    assertThat(pipeline.findShard(INPUT).reason()).contains("restarted with lost data");
  }

  private static SimulatedBroker stopThirdBrokerAndRestartSecond(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a");
    pipeline.listBrokers().get(2).crashProcess(false);
    pipeline.saveMessages(KEY, "b");
    SimulatedBroker restarted = pipeline.listBrokers().get(1);
    restarted.crashProcess(true);
    restarted.startProcess();
    assertShardsWait(pipeline, restarted, "broker 3 is unreachable");
    assertThat(describeBroker(pipeline, restarted).replicas())
        .noneMatch(replica -> replica.blockedByDemotion());
    return restarted;
  }

  private static void assertShardsWait(Pipeline pipeline, SimulatedBroker broker, String reason) {
    pipeline.runForMs(5000);
    assertThat(describeBroker(pipeline, broker).replicas())
        .isNotEmpty()
        .allSatisfy(replica -> assertThat(replica.waitReason()).contains(reason));
    assertThat(
            pipeline.awaitErrorCode(
                pipeline.startApplication().getRequests().readState(INPUT, KEY)))
        .isEqualTo(UNAVAILABLE);
  }

  private static void startAndAwaitReadiness(Pipeline pipeline, SimulatedBroker broker) {
    broker.startProcess();
    pipeline.runUntil(
        () ->
            pipeline.awaitResult(
                pipeline
                    .getAdmin()
                    .getBrokerMetrics(broker + ":1")
                    .thenApply(BrokerMetrics::ready)));
  }

  private static List<Integer> vouchForDisk(Pipeline pipeline, SimulatedBroker broker) {
    return pipeline.awaitResult(
        pipeline.getAdmin().vouchForDisk(describeBroker(pipeline, broker), List.of()));
  }

  private static BrokerDescription describeBroker(Pipeline pipeline, SimulatedBroker broker) {
    return pipeline.awaitResult(pipeline.getAdmin().describeBroker(broker + ":1"));
  }
}
