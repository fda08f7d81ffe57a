package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each of three brokers leads some shards, so a fault hits leaders and followers. */
class DemotionScenarioTest {
  private static final int OUTAGE_MS = 15_000;
  private static final int PERMANENT_MS = 86_400_000;
  private static final String DEMOTIONS = "tiller.replication.demotions";

  @ScenarioTest
  void clusterResumesWhenASecondBrokerRestarts(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.get(0).crashProcess(true);
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(OUTAGE_MS);
    assertThat(pipeline.findShard(INPUT).reason())
        .contains(
            "broker %d is demoted".formatted(pipeline.listBrokers().indexOf(brokers.get(0)) + 1));

    brokers.get(1).crashProcess(false);
    brokers.get(1).startProcess();

    pipeline.saveMessages(KEY, "b");
    pipeline.drainQueue(INPUT);
    brokers.get(0).startProcess();
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void twoBrokersResumeAfterAPowerLossThatRollsOneBack(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.get(2).crashProcess(true);
    pipeline.runForMs(OUTAGE_MS);
    brokers.get(0).getDisk().takeBackup();
    pipeline.saveMessages(KEY, "a");

    brokers.get(0).crashProcess(true);
    brokers.get(1).crashProcess(true);
    brokers.get(0).getDisk().restoreBackup();
    brokers.get(0).startProcess();
    brokers.get(1).startProcess();

    pipeline.saveMessages(KEY, "b");
    brokers.get(2).startProcess();
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void changesOfLeaderDoNotDelayTheDemotion(Pipeline pipeline) {
    int shardId = pipeline.findShard(INPUT).shardId();
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.get(2).crashProcess(true);
    for (int index = 1; index <= 3; index++) {
      pipeline.runForMs(3000);
      pipeline.transferLeadership(shardId, brokers.get(index % 2));
    }
    pipeline.runForMs(3500);

    brokers.get(1).crashProcess(false);
    brokers.get(1).startProcess();

    pipeline.saveMessages(KEY, "a");
  }

  @ScenarioTest
  void brokerThatExitedIsDemotedEarlierThanASilentOne(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.get(2).crashProcess(false);
    pipeline.runForMs(7000);

    brokers.get(1).crashProcess(false);
    brokers.get(1).startProcess();

    pipeline.saveMessages(KEY, "a");
  }

  @ScenarioTest
  void consecutivePausesOfEightSecondsStopNoShard(Pipeline pipeline) {
    for (SimulatedBroker broker : pipeline.listBrokers()) {
      long endMs = pipeline.getCluster().getScheduler().getNowMs() + 8000;
      broker.getProcess().pauseForMs(8000);
      pipeline.saveMessages(KEY, "a");
      long remainingMs = endMs - pipeline.getCluster().getScheduler().getNowMs();
      assertThat(remainingMs).isPositive();
      pipeline.runForMs(remainingMs);
    }

    assertThat(pipeline.readCounter(DEMOTIONS)).isZero();
  }

  @ScenarioTest
  void newLeaderDoesNotCountTheTimeInWhichItExpectedNoFrame(Pipeline pipeline) {
    pipeline.awaitResult(pipeline.getAdmin().setBalancingEnabled(false));
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    for (int leaderIndex : List.of(1, 0)) {
      pipeline
          .awaitResult(pipeline.getAdmin().getClusterStatus(true))
          .shards()
          .forEach(shard -> pipeline.transferLeadership(shard.shardId(), brokers.get(leaderIndex)));
    }
    pipeline.runForMs(OUTAGE_MS);
    int shardId = pipeline.findShard(INPUT).shardId();

    brokers.get(2).getProcess().pauseForMs(8000);
    pipeline.transferLeadership(shardId, brokers.get(1));
    pipeline.runForMs(8000);

    assertThat(pipeline.readCounter(DEMOTIONS)).isZero();
  }

  @ScenarioTest
  void emptyBrokerReplacesOneOfThePair(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.get(2).crashProcess(true);
    pipeline.runForMs(OUTAGE_MS);
    pipeline.saveMessages(KEY, "a");

    brokers.get(0).crashProcess(true);
    brokers.get(0).getDisk().eraseData();
    brokers.get(0).startProcess();

    pipeline.saveMessages(KEY, "b");
    brokers.get(2).startProcess();
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void returnedBrokerFormsAQuorumAgain(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    cutLink(pipeline, brokers.get(2), brokers.get(0), OUTAGE_MS);
    cutLink(pipeline, brokers.get(2), brokers.get(1), OUTAGE_MS);
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(OUTAGE_MS + 3000);
    assertThat(pipeline.readCounter(DEMOTIONS)).isPositive();

    brokers.get(0).crashProcess(true);

    pipeline.saveMessages(KEY, "b");
    brokers.get(0).startProcess();
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void voterThatLacksOnlyItsLinkToTheLeaderIsNotDemoted(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    cutLink(pipeline, brokers.get(0), brokers.get(2), PERMANENT_MS);
    pipeline.runForMs(2 * OUTAGE_MS);
    assertThat(pipeline.readCounter(DEMOTIONS)).isZero();

    brokers.get(0).crashProcess(true);

    pipeline.saveMessages(KEY, "a");
  }

  @ParameterizedTest
  @MethodSource("createPreviousLevelPipelines")
  void demotionWaitsForTheUpgrade(Pipeline pipeline) {
    SimulatedBroker broker = pipeline.listBrokers().get(2);
    broker.crashProcess(true);
    pipeline.runForMs(OUTAGE_MS);
    assertThat(pipeline.readCounter(DEMOTIONS)).isZero();
    broker.startProcess();
    pipeline.awaitResult(
        pipeline.getCluster().repeatUntilSuccess(pipeline.getAdmin()::upgradeCluster));

    broker.crashProcess(true);
    pipeline.runForMs(OUTAGE_MS);

    assertThat(pipeline.readCounter(DEMOTIONS)).isPositive();
  }

  static Stream<Pipeline> createPreviousLevelPipelines() {
    return Pipeline.createConfiguredPipelines(Map.of("control.initial-feature-level", "3"));
  }

  static void cutLink(
      Pipeline pipeline, SimulatedBroker first, SimulatedBroker second, long durationMs) {
    pipeline.blockPath(first.getProcess(), second.getProcess(), durationMs);
    pipeline.blockPath(second.getProcess(), first.getProcess(), durationMs);
  }
}
