package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Prints how the controller places two stages of Zipf queues on machines of unequal speed. It is
 * not part of the test suite: run it with {@code -Dtest=FleetPlacementBenchmark}.
 */
class FleetPlacementBenchmark {
  private static final int BROKER_COUNT = Integer.getInteger("brokers", 200);
  private static final int QUEUES_PER_STAGE = Integer.getInteger("queues", 5000);
  private static final int UTILIZATION_PERCENT = Integer.getInteger("utilization", 75);
  private static final int SENDS_PER_BROKER = 6000;

  private final FakeCluster cluster = FakeCluster.startCluster(BROKER_COUNT, 3);

  @Test
  void measurePlacement() {
    cluster.setUnequalSpeeds(2.0 * SENDS_PER_BROKER, UTILIZATION_PERCENT / 100.0);
    measurePhase("idle", 10);
    DeclaredLoad load =
        new DeclaredLoad(cluster, QUEUES_PER_STAGE, SENDS_PER_BROKER * BROKER_COUNT);
    IntStream.range(0, 5).forEach(index -> measurePhase("declared", 5));
    load.startTraffic();
    IntStream.range(0, 6).forEach(index -> measurePhase("first minute", 10));
    IntStream.range(0, 3).forEach(index -> measurePhase("steady", 60));
    assertThat(measurePhase("steady", 60)).isLessThan(10);
  }

  private double measurePhase(String name, int durationS) {
    double earlierActionCount = cluster.countActions();
    cluster.loop.advanceMs(durationS * 1000L);
    double actionCount = cluster.countActions() - earlierActionCount;
    System.out.printf(
        "%s (%d s): %.0f actions, %d shards, busiest leader %.2f and replica %.2f x mean, highest utilization %.2f, mean peers %.1f, controller's broker leads %.0f operations/s%n",
        name,
        durationS,
        actionCount,
        cluster.shards.size(),
        cluster.computePeakRatio(FakeBroker::getLeaderLoad),
        cluster.computePeakRatio(FakeBroker::getReplicaLoad),
        cluster.computeMaxUtilization(),
        cluster.brokers.stream().mapToLong(FakeBroker::countPeers).average().orElseThrow(),
        cluster.getBroker(cluster.shards.get(0).leaderId).getLeaderLoad());
    return actionCount;
  }
}
