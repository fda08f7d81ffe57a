package dev.tiller.simulator.scenario;

import static dev.tiller.protocol.RouteKeys.CONTROLLER_SHARD_ID;
import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.runtime.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With one replica per shard, broker 2 starts without its volume, and later with it. */
class MissingVolumeScenarioTest {
  private static final int SETTLE_MS = 12_000;
  private static final int DOWNTIME_MS = 3000;

  private final Pipeline pipeline =
      Pipeline.createSizedPipelines(1, Map.of()).findFirst().orElseThrow();
  private int shardId;

  /** Gives broker 2 a shard, whose absence the controller can detect. */
  @BeforeEach
  void addBrokers() {
    for (int index = 0; index < 2; index++) {
      pipeline.addBroker();
      pipeline.runForMs(SETTLE_MS);
    }
    int parentId = pipeline.findShard(INPUT).shardId();
    int queueId = pipeline.awaitResult(pipeline.getAdmin().getQueue(INPUT)).id();
    long splitKey = RouteKeys.ofKey(queueId, ByteString.copyFromUtf8(KEY));
    pipeline.awaitResult(pipeline.getAdmin().splitShard(parentId, splitKey));
    pipeline.runForMs(SETTLE_MS);
    moveReplica(parentId, 2);
    shardId = pipeline.findShard(INPUT).shardId();
    pipeline.saveMessages(KEY, "ab");
  }

  @Test
  void controllerShrinksToABrokerWithItsVolume() {
    pipeline.awaitResult(pipeline.getAdmin().setControllerReplicaCount(3));
    pipeline.runForMs(SETTLE_MS);
    restartWithoutVolume(DOWNTIME_MS);
    pipeline.transferLeadership(CONTROLLER_SHARD_ID, getBroker(2));

    pipeline.awaitResult(pipeline.getAdmin().setControllerReplicaCount(1));
    pipeline.runForMs(SETTLE_MS);

    assertThat(pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true)).shards())
        .filteredOn(shard -> shard.shardId() == CONTROLLER_SHARD_ID)
        .singleElement()
        .satisfies(shard -> assertThat(shard.replicaIds()).hasSize(1).doesNotContain(2));
    restartWithVolume();
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @Test
  void sourceDoesNotPromoteARestartedTargetWithoutTheController() {
    moveReplica(CONTROLLER_SHARD_ID, 2);
    startMove();
    pipeline.runUntil(() -> hasReplica(2, replica -> replica.range() != null));

    restartWithoutVolume(DOWNTIME_MS);

    assertThat(hasReplica(1, replica -> replica.membership().voterIds().equals(List.of(1))))
        .as("broker 1 is the only voter")
        .isTrue();
    restartWithVolume();
    assertThat(pipeline.findShard(INPUT).replicaIds()).containsExactly(2);
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveIsCancelledAlthoughItsTargetIsAVoter(boolean isPromotedBeforeCrash) {
    moveReplica(CONTROLLER_SHARD_ID, 3);
    startMove();
    if (isPromotedBeforeCrash) {
      pipeline.runUntil(
          () -> hasReplica(1, replica -> replica.membership().voterIds().contains(2)));
    }
    int partitionMs = DOWNTIME_MS + 2 * SETTLE_MS;
    for (SimulatedBroker peer : pipeline.listBrokers().subList(0, 2)) {
      pipeline.blockPath(peer.getProcess(), getBroker(3).getProcess(), partitionMs);
      pipeline.blockPath(getBroker(3).getProcess(), peer.getProcess(), partitionMs);
    }

    restartWithoutVolume(DOWNTIME_MS);
    pipeline.runForMs(2 * SETTLE_MS);

    assertThat(pipeline.findShard(INPUT).replicaIds()).containsExactly(1);
    restartWithVolume();
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, DOWNTIME_MS})
  void shardHasALeaderIfTheTargetCrashedBeforeItsFirstResponse(int downtimeMs) {
    moveReplica(CONTROLLER_SHARD_ID, 2);
    startMove();

    restartWithoutVolume(downtimeMs);
    restartWithVolume();

    assertThat(pipeline.findShard(INPUT).health()).isEqualTo(ClusterStatus.Health.HEALTHY);
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @Test
  void sourceDoesNotPromoteATargetThatRestartedBeforeItsCommandArrived() {
    moveReplica(CONTROLLER_SHARD_ID, 3);
    SimulatedProcess controller = getBroker(3).getProcess();
    pipeline.blockPath(controller, getBroker(1).getProcess(), 200);
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, 1, 2));
    startWithoutVolume(0);
    pipeline.runUntil(
        () -> hasReplica(1, replica -> replica.membership().learnerIds().contains(2)));
    // The cancellation arrives only after the target's second restart.
    pipeline.blockPath(controller, getBroker(1).getProcess(), DOWNTIME_MS);
    pipeline.blockPath(controller, getBroker(2).getProcess(), DOWNTIME_MS);
    pipeline.runForMs(1000);
    assertThat(hasReplica(2, replica -> replica.range() != null))
        .as("the target has rows")
        .isTrue();

    restartWithVolume();

    assertThat(pipeline.findShard(INPUT).reason()).isEmpty();
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  private void moveReplica(int movedShardId, int targetId) {
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(movedShardId, 1, targetId));
    pipeline.runForMs(SETTLE_MS);
  }

  /** Returns once broker 1 has appended the membership with broker 2 as a learner. */
  private void startMove() {
    CompletableFuture<?> request = pipeline.getAdmin().moveReplica(shardId, 1, 2);
    pipeline.runUntil(
        () -> hasReplica(1, replica -> replica.membership().learnerIds().contains(2)));
    assertThat(request).isNotCompletedExceptionally();
  }

  private void restartWithoutVolume(int downtimeMs) {
    startWithoutVolume(downtimeMs);
    pipeline.runForMs(2 * SETTLE_MS);
  }

  private void startWithoutVolume(int downtimeMs) {
    SimulatedBroker broker = getBroker(2);
    broker.crashProcess(false);
    broker.getDisk().takeBackup();
    broker.getDisk().eraseData();
    pipeline.runForMs(downtimeMs);
    broker.startProcess();
  }

  private void restartWithVolume() {
    SimulatedBroker broker = getBroker(2);
    broker.crashProcess(false);
    broker.getDisk().restoreBackup();
    broker.startProcess();
    pipeline.runForMs(2 * SETTLE_MS);
  }

  private SimulatedBroker getBroker(int brokerId) {
    return pipeline.listBrokers().get(brokerId - 1);
  }

  private boolean hasReplica(int brokerId, Predicate<ReplicaStatus> condition) {
    List<ReplicaStatus> replicas = pipeline.createInspector().findReplicas(getBroker(brokerId));
    return replicas != null
        && replicas.stream().filter(replica -> replica.shardId() == shardId).anyMatch(condition);
  }
}
