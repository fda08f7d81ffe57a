package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The source of a move misses its removal, and the target then starts without its volume. */
class SoleReplicaMoveScenarioTest {
  private static final int METADATA_SAVE_DELAY_MS = 6000;

  private final Pipeline pipeline =
      Pipeline.createSizedPipelines(1, Map.of()).findFirst().orElseThrow();

  @BeforeEach
  void addTargetBroker() {
    pipeline.addBroker();
    pipeline.runForMs(2 * METADATA_SAVE_DELAY_MS);
  }

  @Test
  void staleSourceOfAQueueShardWaitsForTheVolumeOfTheTarget() {
    int shardId = pipeline.findShard(INPUT).shardId();
    // An available controller would delete the stale replica.
    moveReplica(RouteKeys.CONTROLLER_SHARD_ID);
    pipeline.runForMs(METADATA_SAVE_DELAY_MS);
    moveReplica(shardId);
    getSource().crashProcess(false);
    Pipeline.Application application = pipeline.startApplication(List.of(getTarget()));
    pipeline.awaitResult(
        application.client().openProducer().send(Pipeline.createMessage(KEY, "a")));

    assertSourceWaitsForVolume(shardId);

    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @Test
  void staleSourceOfTheControllerWaitsForTheVolumeOfTheTarget() {
    moveReplica(RouteKeys.CONTROLLER_SHARD_ID);
    getSource().crashProcess(false);
    AdminClient admin = pipeline.startApplication(List.of(getTarget())).client().getAdminClient();
    int queueId = pipeline.awaitResult(admin.createQueue("new", QueueOptions.DEFAULT)).id();

    assertSourceWaitsForVolume(RouteKeys.CONTROLLER_SHARD_ID);

    assertThat(pipeline.awaitResult(admin.putQueue("new", QueueOptions.DEFAULT)).id())
        .isEqualTo(queueId);
  }

  /** Returns once the target has appended the removal of the source. */
  private void moveReplica(int shardId) {
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, 1, 2));
    pipeline.runUntil(() -> listVoterIds(getTarget(), shardId).equals(List.of(2)));
  }

  /** Starts the source beside a target with an empty disk, and then restores that disk. */
  private void assertSourceWaitsForVolume(int shardId) {
    SimulatedBroker target = getTarget();
    target.crashProcess(false);
    target.getDisk().takeBackup();
    target.getDisk().eraseData();
    target.startProcess();
    getSource().startProcess();
    pipeline.runForMs(20_000);

    assertThat(findReplica(target, shardId).orElseThrow().range()).isNull();
    ReplicaStatus stale = findReplica(getSource(), shardId).orElseThrow();
    assertThat(stale.leaderId()).isZero();
    assertThat(stale.membership().voterIds()).containsExactly(1, 2);
    target.crashProcess(false);
    target.getDisk().restoreBackup();
    target.startProcess();
  }

  private SimulatedBroker getSource() {
    return pipeline.listBrokers().get(0);
  }

  private SimulatedBroker getTarget() {
    return pipeline.listBrokers().get(1);
  }

  private List<Integer> listVoterIds(SimulatedBroker broker, int shardId) {
    return findReplica(broker, shardId)
        .map(replica -> replica.membership().voterIds())
        .orElse(List.of());
  }

  private Optional<ReplicaStatus> findReplica(SimulatedBroker broker, int shardId) {
    List<ReplicaStatus> replicas = pipeline.createInspector().findReplicas(broker);
    return Objects.requireNonNullElse(replicas, List.<ReplicaStatus>of()).stream()
        .filter(replica -> replica.shardId() == shardId)
        .findFirst();
  }
}
