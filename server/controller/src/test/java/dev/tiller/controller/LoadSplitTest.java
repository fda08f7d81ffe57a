package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.MoveReplica;
import dev.tiller.shard.replica.SplitResult;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSplitTest {
  private static final int BROKER_COUNT = 12;

  private final FakeCluster cluster = FakeCluster.startCluster(BROKER_COUNT, 3);
  private final int initialShardCount = cluster.shards.size();

  @Test
  void onlyBusyShardIsSpreadOverAllBrokersWithinTenSeconds() {
    addBusyQueue(100_000);

    assertThat(awaitNewShards()).isGreaterThan(BROKER_COUNT);
    cluster.loop.advanceMs(5000);

    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.4);
    assertThat(cluster.computePeakRatio(FakeBroker::getReplicaLoad)).isLessThan(1.4);
  }

  @ParameterizedTest
  @CsvSource({"90000, 0, true", "0, 0, false", "90000, 1000000000, false"})
  void partsMoveUrgentlyOnlyIfTheShardHadABacklogAndWasSmall(
      long waitingSendCount, long storedBytes, boolean urgent) {
    FakeShard shard = addBusyQueue(100_000);
    shard.waitingSendCount = waitingSendCount;
    shard.storedBytes = storedBytes;
    cluster.loop.advanceMs(6000);

    assertThat(cluster.shards.values().stream().anyMatch(part -> part.movedUrgently))
        .isEqualTo(urgent);
  }

  @Test
  void partCountFollowsTheOfferedLoad() {
    addEvenLoad(10_000);
    // 30,000 operations/s are completed, and 50,000 more are offered.
    addBusyQueue(20_000).waitingSendCount = 50_000;

    assertThat(awaitNewShards()).isEqualTo(5);
  }

  @Test
  void backlogAtAnAverageShardCausesNoSplit() {
    addEvenLoad(10_000);
    addBusyQueue(1000).waitingSendCount = 120_000;
    cluster.loop.advanceMs(20_000);

    assertThat(countNewShards()).isZero();
  }

  @Test
  void slowSplitIsNeitherAbandonedNorOvertakenByAMove() {
    cluster.splitResult = SplitResult.NOT_READY;
    FakeShard shard = addBusyQueue(100_000);
    cluster.loop.advanceMs(15_000);
    assertThat(countStartedSplits()).isEqualTo(1);
    assertThat(shard.membershipIndex).isEqualTo(1);

    cluster.splitResult = SplitResult.APPLIED;
    cluster.loop.advanceMs(1000);

    assertThat(countNewShards()).isPositive();
  }

  @Test
  void abortedSplitIsRetriedWithABackoffAndItsShardIsNotMoved() {
    cluster.splitResult = SplitResult.ABORTED;
    FakeShard shard = addBusyQueue(100_000);
    cluster.loop.advanceMs(8000);
    assertThat(countStartedSplits()).isEqualTo(2);
    assertThat(shard.membershipIndex).isEqualTo(1);

    cluster.splitResult = SplitResult.APPLIED;

    assertThat(awaitNewShards()).isPositive();
  }

  @Test
  void longMoveIsCancelledWhenItsShardBecomesOverloaded() {
    FakeShard shard = addBusyQueue(100_000);
    shard.storedBytes = 3L << 30;
    shard.waitingSendCount = 90_000;
    cluster.movesPaused = true;
    FakeBroker source = cluster.getBroker(shard.leaderId);
    FakeBroker target =
        cluster.brokers.stream()
            .filter(broker -> broker != source && broker.zone.equals(source.zone))
            .findFirst()
            .orElseThrow();
    MoveReplica.Builder move =
        MoveReplica.newBuilder()
            .setShardId(shard.shardId)
            .setSourceBrokerId(source.brokerId)
            .setTargetBrokerId(target.brokerId);
    cluster.executeRequest(ControllerRequest.newBuilder().setMoveReplica(move));
    cluster.loop.advanceMs(2000);
    assertThat(shard.getLearnerIds()).containsExactly(target.brokerId);

    cluster.loop.advanceMs(6000);

    assertThat(countNewShards()).isPositive();
  }

  private void addEvenLoad(double operationsPerShard) {
    for (FakeShard shard : cluster.shards.values()) {
      if (shard.shardId != RouteKeys.CONTROLLER_SHARD_ID) {
        cluster.addQueueLoad(RouteKeys.getQueueId(shard.range.start()), operationsPerShard, 100);
      }
    }
    cluster.loop.advanceMs(10_000);
  }

  private FakeShard addBusyQueue(double operationsPerS) {
    cluster.addQueueLoad(cluster.createQueue("busy"), operationsPerS, 3600);
    return cluster.shards.values().stream()
        .max(Comparator.comparingDouble(shard -> shard.operationsPerS))
        .orElseThrow();
  }

  /** Returns the number of children of the first split in the next 5 s. */
  private int awaitNewShards() {
    for (int elapsedMs = 0; elapsedMs < 5000 && countNewShards() == 0; elapsedMs += 100) {
      cluster.loop.advanceMs(100);
    }
    return countNewShards();
  }

  private double countStartedSplits() {
    return cluster.meters.counter("tiller.controller.splits").count();
  }

  private int countNewShards() {
    return cluster.shards.size() - initialShardCount;
  }
}
