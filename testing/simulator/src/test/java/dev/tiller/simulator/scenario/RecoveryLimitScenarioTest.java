package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * Faults at the limits of what a cluster recovers from. Only the last assertion of each test throws
 * {@link AssertionFailedError}, so a broken setup fails the test.
 */
class RecoveryLimitScenarioTest {
  private static final int RECOVERY_TIMEOUT_MS = 60_000;

  @Test
  void shardResumesAfterALearnerCrashesAsItIsPromotedBesideADeadVoter() {
    Pipeline pipeline =
        Pipeline.createConfiguredPipelines(Map.of("control.planner.repair-delay-ms", "30000"))
            .findFirst()
            .orElseThrow();
    int shardId = pipeline.findShard(INPUT).shardId();
    List<SimulatedBroker> voters = pipeline.listReplicas(INPUT);
    SimulatedBroker learner = addBroker(pipeline);
    // The crash must precede the learner's acknowledgement of its promotion.
    learner.setDiskDelayMs(10);
    voters.get(2).crashProcess(true);
    pipeline.saveMessages(KEY, "a");
    int deadId = pipeline.listBrokers().indexOf(voters.get(2)) + 1;
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, deadId, 4));
    pipeline.runUntil(() -> countVoters(pipeline, voters.get(0), shardId) == 4);

    learner.crashProcess(false);
    learner.startProcess();

    assertThatSendIsSaved(pipeline);
  }

  @Test
  @ExpectedToFail(
      value =
          "Before the demotion, a restarted replica counts only in a quorum of all three voters",
      withExceptions = AssertionFailedError.class)
  void shardResumesWithOneBrokerDownAndAnotherRestarted() {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.get(2).crashProcess(true);
    pipeline.saveMessages(KEY, "a");

    brokers.get(1).crashProcess(false);
    brokers.get(1).startProcess();

    assertThatSendIsSaved(pipeline);
  }

  @Test
  @ExpectedToFail(
      value = "The absent leader may form a quorum with a rolled-back disk of the third voter",
      withExceptions = AssertionFailedError.class)
  void shardResumesIfItsLeaderIsCutOffAsADemotedVoterReturns() {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    DemotionScenarioTest.cutLink(pipeline, brokers.get(2), brokers.get(0), 15_000);
    DemotionScenarioTest.cutLink(pipeline, brokers.get(2), brokers.get(1), 15_000);
    pipeline.runForMs(15_000);

    DemotionScenarioTest.cutLink(pipeline, brokers.get(0), brokers.get(1), 2 * RECOVERY_TIMEOUT_MS);
    DemotionScenarioTest.cutLink(pipeline, brokers.get(0), brokers.get(2), 2 * RECOVERY_TIMEOUT_MS);

    assertThatSendIsSaved(pipeline);
  }

  /** The leader restarts {@code delayMs} after it has proposed to make the learner a voter. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 300})
  void shardResumesIfASurvivorRestartsWhileADemotedVoterIsReplaced(int delayMs) {
    Pipeline pipeline =
        Pipeline.createConfiguredPipelines(Map.of("control.planner.repair-delay-ms", "60000"))
            .findFirst()
            .orElseThrow();
    int shardId = pipeline.findShard(INPUT).shardId();
    List<SimulatedBroker> voters = pipeline.listReplicas(INPUT);
    addBroker(pipeline);
    voters.get(2).crashProcess(true);
    pipeline.runForMs(15_000);
    int deadId = pipeline.listBrokers().indexOf(voters.get(2)) + 1;
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, deadId, 4));
    SimulatedBroker leader = pipeline.listReplicas(INPUT).get(0);
    pipeline.runUntil(() -> listVoters(pipeline, leader, shardId).contains(4));
    pipeline.runForMs(delayMs);

    leader.crashProcess(false);
    leader.startProcess();

    assertThatSendIsSaved(pipeline);
  }

  @Test
  void shardElectsALeaderAlthoughOneOfItsTwoRunningVotersHasASlowDisk() {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.get(1).setDiskDelayMs(2000);

    brokers.get(0).crashProcess(true);

    assertThatSendIsSaved(pipeline);
  }

  @Test
  @ExpectedToFail(
      value = "Only one of three voters can be demoted",
      withExceptions = AssertionFailedError.class)
  void controllerResumesWithTwoOfFiveReplicasDownAndAThirdRestarted() {
    Pipeline pipeline = Pipeline.createSizedPipelines(5, Map.of()).findFirst().orElseThrow();
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    pipeline.awaitResult(pipeline.getAdmin().setControllerReplicaCount(5));
    pipeline.runUntil(
        () -> brokers.stream().allMatch(broker -> countVoters(pipeline, broker, 0) == 5));
    brokers.get(3).crashProcess(true);
    brokers.get(4).crashProcess(true);
    pipeline.runForMs(16_000);

    brokers.get(2).crashProcess(false);
    brokers.get(2).startProcess();

    pipeline.runForMs(RECOVERY_TIMEOUT_MS);
    CompletableFuture<?> creation = pipeline.getAdmin().createQueue("new", QueueOptions.DEFAULT);
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);
    assertThat(creation.isDone() && !creation.isCompletedExceptionally()).isTrue();
  }

  private static void assertThatSendIsSaved(Pipeline pipeline) {
    CompletableFuture<?> send =
        pipeline.startApplication().client().openProducer().send(Pipeline.createMessage(KEY, "b"));
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);
    assertThat(send.isDone() && !send.isCompletedExceptionally()).as("%s", send).isTrue();
  }

  private static SimulatedBroker addBroker(Pipeline pipeline) {
    pipeline.addBroker();
    int brokerCount = pipeline.listBrokers().size();
    pipeline.runUntil(() -> getStatus(pipeline).brokers().size() == brokerCount);
    pipeline.runForMs(6000);
    return pipeline.listBrokers().get(brokerCount - 1);
  }

  private static int countVoters(Pipeline pipeline, SimulatedBroker broker, int shardId) {
    return listVoters(pipeline, broker, shardId).size();
  }

  private static List<Integer> listVoters(Pipeline pipeline, SimulatedBroker broker, int shardId) {
    List<ReplicaStatus> replicas = pipeline.createInspector().findReplicas(broker);
    return Objects.requireNonNullElse(replicas, List.<ReplicaStatus>of()).stream()
        .filter(replica -> replica.shardId() == shardId)
        .flatMap(replica -> replica.membership().voterIds().stream())
        .toList();
  }

  private static ClusterStatus getStatus(Pipeline pipeline) {
    return pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true));
  }
}
