package dev.tiller.controller;

import static dev.tiller.controller.ClusterOperationsTest.createMoveRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ShardReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts when brokers 5 and 6 have died during moves of their shards to broker 1. */
class LeaderlessMoveTest {
  private static final List<Integer> LEADERLESS_VOTER_IDS = List.of(2, 5, 6);

  private final FakeCluster cluster = FakeCluster.startCluster(6, 1);
  private final List<FakeShard> movedShards = List.copyOf(cluster.shards.values()).subList(1, 7);
  private final FakeShard drainedShard = cluster.shards.get(7);

  @BeforeEach
  void killMajorityDuringMoves() {
    cluster.executeRequest(
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setBalancingEnabled(false)));
    cluster.loop.advanceMs(6000);
    movedShards.forEach(shard -> moveShard(shard, LEADERLESS_VOTER_IDS));
    moveShard(drainedShard, List.of(2, 3, 4));
    cluster.movesPaused = true;
    movedShards.forEach(shard -> cluster.executeRequest(createMoveRequest(shard.shardId, 6, 1)));
    cluster.loop.advanceMs(2000);
    cluster.getBroker(5).killProcess();
    cluster.getBroker(6).killProcess();
    cluster.loop.advanceMs(10_000);
    cluster.movesPaused = false;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetReceivesTheReplicasOfAnotherDrain(boolean isSourceRestartedEmpty) {
    if (isSourceRestartedEmpty) {
      cluster.getBroker(6).wipeDisk();
      cluster.getBroker(6).startProcess();
    }

    cluster.executeRequest(FakeCluster.createDrainRequest(4));
    cluster.loop.advanceMs(120_000);

    assertThat(drainedShard.voterIds).containsExactly(1, 2, 3);
  }

  @Test
  void movesCompleteWhenTheMajorityReturns() {
    cluster.getBroker(5).startProcess();
    cluster.getBroker(6).startProcess();
    cluster.loop.advanceMs(5000);
    // The fake does not resume a paused copy by itself.
    movedShards.forEach(shard -> cluster.finishMove(shard, shard.targetVoterIds));
    cluster.loop.advanceMs(120_000);

    assertThat(cluster.getStatus().getShardsList())
        .allMatch(shard -> shard.getHealth() == ShardReport.Health.HEALTHY);
    assertThat(movedShards).map(shard -> shard.voterIds).containsOnly(List.of(1, 2, 5));
  }

  private void moveShard(FakeShard shard, List<Integer> voterIds) {
    for (int targetId : voterIds) {
      if (!shard.voterIds.contains(targetId)) {
        int sourceId =
            shard.voterIds.stream().filter(id -> !voterIds.contains(id)).findFirst().orElseThrow();
        cluster.executeRequest(createMoveRequest(shard.shardId, sourceId, targetId));
        cluster.loop.advanceMs(3000);
      }
    }
    assertThat(shard.voterIds).isEqualTo(voterIds);
  }
}
