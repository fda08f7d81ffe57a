package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ReceiveOptions;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fencing tokens across a restore and a rollback, which only clocks separate from lost leases. */
class FencingTokenScenarioTest {
  private static final long CLOCK_ERROR_MS = 86_400_000;

  @ScenarioTest
  void tokenRisesAcrossARestoreAfterARestartedLeaderWithAFastClock(Pipeline source) {
    source.awaitResult(source.getCluster().createBackup());
    SimulatedBroker follower = source.listReplicas(INPUT).get(1);
    restartWithFastClock(follower);
    source.runForMs(3000);
    source.saveMessages(KEY, "a");

    source.transferLeadership(source.findShard(INPUT).shardId(), follower);

    verifyTokenRisesAcrossRestore(source);
  }

  @ScenarioTest
  void tokenRisesAcrossARestoreAfterAnIdleShardMovedToARestartedLeader(Pipeline source) {
    source.saveMessages(KEY, "a");
    source.awaitResult(source.getCluster().createBackup());
    source.runForMs(60_000);
    SimulatedBroker follower = source.listReplicas(INPUT).get(1);
    restartWithFastClock(follower);
    source.runForMs(3000);

    source.transferLeadership(source.findShard(INPUT).shardId(), follower);

    verifyTokenRisesAcrossRestore(source);
  }

  @ScenarioTest
  void tokenRisesAcrossARestoreAfterAnIdleShardMovedToAnEmptiedBroker(Pipeline source) {
    source.saveMessages(KEY, "a");
    source.awaitResult(source.getCluster().createBackup());
    source.runForMs(60_000);
    SimulatedBroker follower = source.listReplicas(INPUT).get(1);
    follower.crashProcess(false);
    follower.getDisk().eraseData();
    follower.startProcess();
    follower.getProcess().shiftClocks(CLOCK_ERROR_MS, CLOCK_ERROR_MS);
    source.runForMs(10_000);

    source.transferLeadership(source.findShard(INPUT).shardId(), follower);

    verifyTokenRisesAcrossRestore(source);
  }

  @ScenarioTest
  void tokenRisesAcrossARestoreAfterASplitUnderFastClocks(Pipeline source) {
    source.saveMessages(KEY, "a");
    source.awaitResult(source.getCluster().createBackup());
    source
        .listBrokers()
        .forEach(broker -> broker.getProcess().shiftClocks(CLOCK_ERROR_MS, CLOCK_ERROR_MS));
    int queueId = source.awaitResult(source.getAdmin().getQueue(INPUT)).id();
    long splitKey = RouteKeys.ofHash(queueId, 1);

    source.awaitResult(source.getAdmin().splitShard(source.findShard(INPUT).shardId(), splitKey));
    source.runForMs(3000);

    assertThat(source.awaitResult(source.getAdmin().getQueue(INPUT)).shardCount()).isEqualTo(2);
    verifyTokenRisesAcrossRestore(source);
  }

  @Test
  @ExpectedToFail(
      value = "The first leader after a restart cannot tell a fast clock from an old disk",
      withExceptions = AssertionError.class)
  void tokenRisesAcrossARestoreAfterAllBrokersRestartedWithFastClocks() {
    Pipeline source = Pipeline.createPipelines().findFirst().orElseThrow();
    source.awaitResult(source.getCluster().createBackup());

    source.listBrokers().forEach(FencingTokenScenarioTest::restartWithFastClock);
    source.runForMs(5000);
    source.saveMessages(KEY, "a");

    verifyTokenRisesAcrossRestore(source);
  }

  @ScenarioTest
  void tokenRisesAcrossARollbackWhoseFirstLeaderHandsOver(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a");
    pipeline.listBrokers().forEach(broker -> broker.getDisk().takeBackup());
    long lostToken = receiveToken(pipeline);

    pipeline.restoreDisks();
    pipeline.transferLeadership(
        pipeline.findShard(INPUT).shardId(), pipeline.listReplicas(INPUT).get(1));

    assertThat(receiveToken(pipeline)).isGreaterThan(lostToken);
  }

  private static void restartWithFastClock(SimulatedBroker broker) {
    broker.crashProcess(false);
    broker.startProcess();
    broker.getProcess().shiftClocks(CLOCK_ERROR_MS, CLOCK_ERROR_MS);
  }

  private static void verifyTokenRisesAcrossRestore(Pipeline source) {
    long oldToken = receiveToken(source);
    Pipeline copy = source.startEmptyCopy(3);
    copy.awaitResult(copy.getCluster().restoreBackup(""));
    copy.saveMessages(KEY, "a");
    assertThat(receiveToken(copy)).isGreaterThan(oldToken);
  }

  private static long receiveToken(Pipeline pipeline) {
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(10));
    return pipeline
        .awaitResult(pipeline.startApplication().getRequests().receive(INPUT, options))
        .get(0)
        .fencingToken();
  }
}
