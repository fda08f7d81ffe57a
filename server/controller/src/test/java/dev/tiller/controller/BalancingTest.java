package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.QueueChanges;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BalancingTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void evensOutZipfLoadWithinTwentySeconds(int brokerCount) {
    FakeCluster cluster = FakeCluster.startCluster(brokerCount, 1);
    cluster.addZipfLoad(100, 400_000);
    cluster.loop.advanceMs(20_000);

    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.16);
    assertThat(cluster.shards.size()).isLessThanOrEqualTo(1 + 5 * brokerCount);
    assertNoFurtherAction(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 300, 3000, 30_000})
  void randomArrivalsCauseNoOscillation(int operationsPerS) {
    FakeCluster cluster = FakeCluster.startCluster(6, 3);
    cluster.addZipfLoad(100, operationsPerS);
    cluster.loop.advanceMs(300_000);

    assertNoFurtherAction(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void growsToTwelveBrokersAndShrinksToSix(int zoneCount) {
    FakeCluster cluster = FakeCluster.startCluster(3, zoneCount);
    cluster.addZipfLoad(200, 40_000);
    cluster.loop.advanceMs(10_000);
    cluster.addBrokers(9);
    cluster.loop.advanceMs(60_000);
    assertBalanced(cluster, zoneCount);

    List<FakeBroker> leavingBrokers = cluster.brokers.subList(0, 6);
    leavingBrokers.forEach(
        broker -> cluster.executeRequest(FakeCluster.createDrainRequest(broker.brokerId)));
    cluster.loop.advanceMs(60_000);
    assertThat(leavingBrokers).allMatch(broker -> broker.replicas.isEmpty());
    leavingBrokers.forEach(FakeBroker::killProcess);
    assertBalanced(cluster, zoneCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12})
  void spreadsOneQueueOverAllBrokers(int brokerCount) {
    FakeCluster cluster = FakeCluster.startCluster(brokerCount, 3);
    cluster.addQueueLoad(cluster.createQueue("wide"), 5000.0 * brokerCount, 10_000);
    cluster.loop.advanceMs(120_000);

    assertThat(cluster.brokers).allMatch(broker -> broker.getLeaderLoad() > 2500);
    assertBalanced(cluster, 3);
  }

  @Test
  void burstsOfSingleShardsCauseNoOscillation() {
    FakeCluster cluster = FakeCluster.startCluster(12, 3);
    cluster.addZipfLoad(200, 40_000);
    runBursts(cluster, 120);
    double actionCount = cluster.countActions();
    runBursts(cluster, 300);

    assertThat(cluster.countActions() - actionCount).isLessThan(10);
    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.25);
  }

  @Test
  void pausesOfAllTrafficCauseNoAction() {
    FakeCluster cluster = FakeCluster.startCluster(6, 3);
    int queueId = cluster.createQueue("batch");
    cluster.addQueueLoad(queueId, 30_000, 1000);
    cluster.loop.advanceMs(120_000);
    double actionCount = cluster.countActions();
    for (int period = 0; period < 6; period++) {
      cluster.addQueueLoad(queueId, 30_000 * (period % 2), 1000);
      cluster.loop.advanceMs(60_000);
    }

    assertThat(cluster.countActions()).isEqualTo(actionCount);
  }

  @Test
  void givesShardsOfAnIdleClusterToNewBrokersWithoutSplitting() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.addBrokers(3);
    cluster.loop.advanceMs(30_000);

    assertThat(cluster.brokers).allMatch(broker -> !broker.listLedShards().isEmpty());
    assertThat(cluster.shards).hasSize(10);
  }

  @Test
  void leavesAHotKeyInPlace() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.addQueueLoad(cluster.createQueue("hot"), 20_000, 1);
    FakeShard hotShard =
        cluster.shards.values().stream()
            .filter(shard -> shard.operationsPerS > 0)
            .findFirst()
            .orElseThrow();
    cluster.loop.advanceMs(120_000);

    assertThat(hotShard.term).isEqualTo(1);
    assertThat(cluster.countActions()).isLessThanOrEqualTo(4);
  }

  @Test
  void splitsAndSpreadsAQueueInAdvanceOfItsExpectedRate() {
    FakeCluster cluster = FakeCluster.startCluster(6, 3);
    ControllerRequest.Builder request =
        FakeCluster.createPutRequest(
            "wide", QueueChanges.newBuilder().setExpectedSendsPerS(60_000));
    int queueId = cluster.executeRequest(request).getQueue().getQueue().getQueueId();
    cluster.loop.advanceMs(30_000);

    assertThat(cluster.executeRequest(request).getQueue().getShardCount()).isEqualTo(18);
    cluster.addQueueLoad(queueId, 120_000, 1200);
    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.05);
  }

  @ParameterizedTest
  @CsvSource({"20000, 9", "60000, 15", "300000, 24"})
  void dividesOnlyAHighExpectedRateByTheLoopCount(int sendsPerS, int expectedShardCount) {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.brokers.forEach(broker -> broker.machine.loopCount = 4);
    cluster.loop.advanceMs(5000);
    ControllerRequest.Builder request =
        FakeCluster.createPutRequest(
            "wide", QueueChanges.newBuilder().setExpectedSendsPerS(sendsPerS));
    cluster.executeRequest(request);
    cluster.loop.advanceMs(30_000);

    assertThat(cluster.executeRequest(request).getQueue().getShardCount())
        .isEqualTo(expectedShardCount);
  }

  @Test
  void deletedQueuesWithAnExpectedRateLeaveABoundedNumberOfShards() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    ControllerRequest.Builder request =
        FakeCluster.createPutRequest(
            "wide", QueueChanges.newBuilder().setExpectedSendsPerS(60_000));
    for (int count = 0; count < 20; count++) {
      int queueId = cluster.executeRequest(request).getQueue().getQueue().getQueueId();
      cluster.loop.advanceMs(5000);
      cluster.executeRequest(FakeCluster.createDeleteRequest("wide", queueId));
    }
    assertThat(cluster.shards.values())
        .filteredOn(shard -> !shard.isRetired)
        .hasSizeLessThanOrEqualTo(3 * 24);

    cluster.addQueueLoad(cluster.createQueue("busy"), 120_000, 1200);
    cluster.loop.advanceMs(120_000);

    assertThat(cluster.shards.values())
        .filteredOn(shard -> shard.operationsPerS > 0)
        .hasSizeGreaterThan(2);
    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.2);
  }

  @Test
  void splitsBySizeButNotByLoadWhileBalancingIsDisabled() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.executeRequest(
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setBalancingEnabled(false)));
    cluster.addZipfLoad(3, 100_000);
    cluster.shards.get(1).storedBytes = 3 * PlannerSettings.DEFAULT.maxShardBytes();
    cluster.loop.advanceMs(60_000);

    assertThat(cluster.shards).hasSize(13);
    assertThat(cluster.countActions()).isEqualTo(3);
  }

  private static void assertBalanced(FakeCluster cluster, int zoneCount) {
    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.2);
    assertThat(cluster.computePeakRatio(FakeBroker::getReplicaLoad)).isLessThan(1.2);
    for (FakeShard shard : cluster.shards.values()) {
      assertThat(shard.voterIds.stream().map(id -> cluster.getBroker(id).zone).distinct())
          .hasSize(zoneCount);
    }
  }

  private static void assertNoFurtherAction(FakeCluster cluster) {
    double actionCount = cluster.countActions();
    cluster.loop.advanceMs(120_000);
    assertThat(cluster.countActions()).isEqualTo(actionCount);
  }

  /** Varies each shard's load between 40% and 160% of its mean, every 2 seconds. */
  private static void runBursts(FakeCluster cluster, int durationS) {
    for (int elapsedS = 0; elapsedS < durationS; elapsedS += 2) {
      cluster
          .shards
          .values()
          .forEach(shard -> shard.burstFactor = cluster.random.nextDouble(0.4, 1.6));
      cluster.loop.advanceMs(2000);
    }
  }
}
