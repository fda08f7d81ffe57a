package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.shard.replica.ShardLoad;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityPlacementTest {
  private static final int OPERATIONS_PER_BROKER = 12_000;

  @ParameterizedTest
  @CsvSource({"3, 2, 8, 8000", "9, 1, 8, 8000", "9, 5, 60, 4000"})
  void aBrokerWithAQueueingDelayLosesItsLoadUntilTheDelayEnds(
      int brokerCount, int delayedId, int delayMs, int reactionMs) {
    FakeCluster cluster = startLoadedCluster(brokerCount);
    FakeBroker delayed = cluster.getBroker(delayedId);

    delayed.machine.pauseDelayMs = delayMs;
    cluster.loop.advanceMs(reactionMs);
    assertThat(delayed.listLedShards()).isEmpty();
    cluster.loop.advanceMs(30_000);
    assertThat(countActionsDuring(cluster, 60_000)).isZero();

    delayed.machine.pauseDelayMs = 0;
    cluster.loop.advanceMs(30_000);
    assertThat(delayed.getLeaderLoad()).isGreaterThan(0.6 * OPERATIONS_PER_BROKER);
  }

  @Test
  void aSaturatedLoopLosesAShardAndTheOtherLoopsKeepTheirs() {
    FakeCluster cluster = startLoadedCluster(6);
    FakeBroker broker = cluster.getBroker(2);
    List<FakeShard> shards = broker.listLedShards();
    double initialLoad = broker.getLeaderLoad();
    int loopIndex =
        broker.getLoopIndex(
            Collections.max(shards, Comparator.comparingDouble(shard -> shard.operationsPerS))
                .shardId);

    broker.machine.saturatedLoopIndex = loopIndex;
    for (int step = 0; step < 30 && broker.getLeaderLoad() > 0.95 * initialLoad; step++) {
      cluster.loop.advanceMs(500);
    }

    assertThat(broker.getLeaderLoad()).isLessThan(0.95 * initialLoad);
    assertThat(shards)
        .filteredOn(shard -> broker.getLoopIndex(shard.shardId) != loopIndex)
        .allMatch(shard -> shard.leaderId == 2);
  }

  @Test
  void aBusyClusterRelievesABrokerWhoseWritesWaitAndReturnsItsLoadLate() {
    FakeCluster cluster = startLoadedCluster(9);
    cluster.brokers.forEach(
        broker -> broker.machine.maxOperationsPerS = 2.0 * OPERATIONS_PER_BROKER);
    cluster.loop.advanceMs(10_000);
    FakeBroker broker = cluster.getBroker(6);

    for (int step = 0; step < 16; step++) {
      broker.machine.writeWaitMs = step % 4 == 3 ? 200 : 1500;
      cluster.loop.advanceMs(500);
    }
    broker.machine.writeWaitMs = 0;
    cluster.brokers.forEach(other -> other.machine.maxOperationsPerS = Double.POSITIVE_INFINITY);

    assertThat(broker.listLedShards()).isEmpty();
    cluster.loop.advanceMs(90_000);
    assertThat(broker.listLedShards()).isEmpty();
    cluster.loop.advanceMs(60_000);
    assertThat(broker.listLedShards()).isNotEmpty();
  }

  @Test
  void aStalledBrokerGivesNoLoadToSaturatedPeers() {
    FakeCluster cluster = FakeCluster.startCluster(15, 3);
    DeclaredLoad load = new DeclaredLoad(cluster, 200, 15 * OPERATIONS_PER_BROKER / 2);
    cluster.loop.advanceMs(15_000);
    load.startTraffic();
    List<FakeBroker> peers = Stream.of(4, 5, 7, 8).map(cluster::getBroker).toList();
    peers.forEach(peer -> peer.machine.pauseDelayMs = 3);
    cluster.loop.advanceMs(10_000);

    cluster.getBroker(6).machine.writeWaitMs = 1500;
    for (int step = 0; step < 20; step++) {
      cluster.loop.advanceMs(500);
      assertThat(peers).allMatch(peer -> peer.getLeaderLoad() < 1.15 * OPERATIONS_PER_BROKER);
    }

    assertThat(cluster.getBroker(6).getLeaderLoad()).isLessThan(0.5 * OPERATIONS_PER_BROKER);
  }

  @Test
  void peersWithSpareCapacityKeepTheLoadOfAStalledBrokerUntilItRecovers() {
    FakeCluster cluster = FakeCluster.startCluster(15, 3);
    DeclaredLoad load = new DeclaredLoad(cluster, 200, 15 * OPERATIONS_PER_BROKER / 2);
    cluster.loop.advanceMs(15_000);
    load.startTraffic();
    cluster.loop.advanceMs(10_000);
    FakeBroker stalled = cluster.getBroker(6);
    int ledShardCount = stalled.listLedShards().size();

    stalled.machine.pauseDelayMs = 60;
    assertThat(countActionsDuring(cluster, 15_000)).isEqualTo(ledShardCount);
    assertThat(stalled.listLedShards()).isEmpty();

    stalled.machine.pauseDelayMs = 0;
    cluster.loop.advanceMs(30_000);
    assertThat(stalled.getLeaderLoad()).isGreaterThan(0.6 * OPERATIONS_PER_BROKER);
    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.2);
  }

  @Test
  void briefDelaysCauseNoAction() {
    FakeCluster cluster = startLoadedCluster(6);
    for (FakeBroker broker : cluster.brokers) {
      broker.machine.pauseDelayMs = 200;
      assertThat(countActionsDuring(cluster, 1000)).isZero();
      broker.machine.pauseDelayMs = 0;
      assertThat(countActionsDuring(cluster, 3000)).isZero();
    }
  }

  @Test
  void burstsOfOtherWorkOnBusyMachinesCauseNoAction() {
    FakeCluster cluster = startLoadedCluster(6);
    cluster.brokers.forEach(
        broker -> broker.machine.maxOperationsPerS = 2.2 * OPERATIONS_PER_BROKER);
    for (FakeBroker broker : cluster.brokers) {
      broker.machine.pauseDelayMs = 8;
      assertThat(countActionsDuring(cluster, 20_000)).isZero();
      broker.machine.pauseDelayMs = 0;
    }
  }

  @Test
  void aDelayOfAllBrokersCausesNoAction() {
    FakeCluster cluster = startLoadedCluster(6);
    cluster.brokers.forEach(broker -> broker.machine.pauseDelayMs = 20 + broker.brokerId);

    assertThat(countActionsDuring(cluster, 60_000)).isZero();
  }

  @Test
  void slowMachinesLeadLessAndThePlacementSettles() {
    verifyPlacementSettles(15, 0.1);
  }

  @Test
  void placementSettlesUnderStrongNoise() {
    // A single cluster can settle by chance.
    for (int brokerCount = 15; brokerCount <= 36; brokerCount += 3) {
      verifyPlacementSettles(brokerCount, 0.15);
    }
  }

  private static void verifyPlacementSettles(int brokerCount, double noiseFraction) {
    FakeCluster cluster = startLoadedCluster(brokerCount);
    cluster.brokers.forEach(broker -> broker.machine.noiseFraction = noiseFraction);
    cluster.brokers.forEach(
        broker ->
            broker.machine.maxOperationsPerS =
                OPERATIONS_PER_BROKER * (1.4 + 0.7 * (broker.brokerId % 3)));
    cluster.loop.advanceMs(1000);
    assertThat(cluster.computeMaxUtilization()).isGreaterThan(1);

    cluster.loop.advanceMs(60_000);

    assertThat(cluster.computeMaxUtilization()).isLessThan(0.95);
    assertThat(countActionsDuring(cluster, 120_000)).isLessThan(5);
  }

  @Test
  void expectedRatesPlaceQueuesBeforeTheirTraffic() {
    FakeCluster cluster = FakeCluster.startCluster(15, 3);
    DeclaredLoad load = new DeclaredLoad(cluster, 200, 15 * OPERATIONS_PER_BROKER / 2);
    cluster.loop.advanceMs(15_000);

    load.startTraffic();

    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.2);
    assertThat(cluster.computePeakRatio(FakeBroker::getReplicaLoad)).isLessThan(1.2);
    assertThat(countActionsDuring(cluster, 60_000)).isZero();
  }

  @Test
  void aBrokerLearnsTheLoadOfAShardBeforeItsReplicaArrives() {
    FakeCluster cluster = startLoadedCluster(3);
    cluster.addBrokers(1);
    FakeBroker added = cluster.brokers.get(3);
    for (int step = 0; step < 200 && added.shardLoads.isEmpty(); step++) {
      cluster.loop.advanceMs(100);
    }

    assertThat(added.replicas).isEmpty();
    List<ShardLoad> loads = added.shardLoads;
    assertThat(loads).anyMatch(load -> load.leaderId() == 4 && load.operationsPerS() > 1000);
  }

  private static FakeCluster startLoadedCluster(int brokerCount) {
    FakeCluster cluster = FakeCluster.startCluster(brokerCount, 3);
    cluster.addZipfLoad(200, (double) OPERATIONS_PER_BROKER * brokerCount);
    cluster.loop.advanceMs(60_000);
    return cluster;
  }

  private static double countActionsDuring(FakeCluster cluster, int durationMs) {
    double earlierCount = cluster.countActions();
    cluster.loop.advanceMs(durationMs);
    return cluster.countActions() - earlierCount;
  }
}
