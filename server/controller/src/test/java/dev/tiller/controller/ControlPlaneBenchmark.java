package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.ShardReport;
import dev.tiller.testsupport.TestPrincipal;
import org.junit.jupiter.api.Test;

/**
 * Prints the control traffic and the controller's CPU time of a large simulated cluster. It is not
 * part of the test suite: run it with {@code -Dtest=ControlPlaneBenchmark}.
 */
class ControlPlaneBenchmark {
  private static final int BROKER_COUNT = Integer.getInteger("brokers", 1000);
  private static final int QUEUE_COUNT = Integer.getInteger("queues", 2000);
  private static final int OPERATIONS_PER_BROKER = 24_000;

  private final FakeCluster cluster = FakeCluster.startCluster(BROKER_COUNT, 3);

  @Test
  void measureControlPlane() {
    cluster.loop.advanceMs(20_000);
    measurePhase("idle", 20, () -> {});
    measurePhase("create " + QUEUE_COUNT + " queues", 10, this::createQueues);
    measurePhase(
        "balance a new Zipf load",
        180,
        () -> cluster.addZipfLoad(60_000, (double) OPERATIONS_PER_BROKER * BROKER_COUNT));
    measurePhase("steady load", 20, () -> {});
    assertThat(cluster.computePeakRatio(FakeBroker::getLeaderLoad)).isLessThan(1.25);
    measurePhase(
        "controller leader destroyed",
        60,
        () -> cluster.getBroker(cluster.shards.get(0).leaderId).killProcess());
    assertThat(cluster.getStatus().getShardsList())
        .noneMatch(shard -> shard.getHealth() == ShardReport.Health.UNDER_REPLICATED);
    measurePhase(
        "controller unavailable",
        10,
        () ->
            cluster
                .shards
                .get(0)
                .voterIds
                .subList(0, 2)
                .forEach(id -> cluster.getBroker(id).killProcess()));
  }

  private void createQueues() {
    for (int index = 0; index < QUEUE_COUNT; index++) {
      cluster.startControllerCall(
          FakeCluster.createPutRequest("dispatch-" + index, QueueChanges.newBuilder()),
          TestPrincipal.ADMIN);
    }
  }

  private void measurePhase(String name, int durationS, Runnable event) {
    double earlierActionCount = cluster.countActions();
    cluster.frameBytes = 0;
    cluster.frameCount = 0;
    cluster.controllerLoop.totalNanos = 0;
    cluster.controllerLoop.longestTaskNanos = 0;
    event.run();
    cluster.loop.advanceMs(durationS * 1000L);
    var peerCounts = cluster.brokers.stream().mapToLong(FakeBroker::countPeers).summaryStatistics();
    System.out.printf(
        "%s (%d s): %d bytes/s and %.1f frames/s per broker; controller %.3f cores, longest task %d ms; %.0f actions, %d shards, busiest leader %.2f x mean, peers mean %.1f max %d%n",
        name,
        durationS,
        cluster.frameBytes / BROKER_COUNT / durationS,
        (double) cluster.frameCount / BROKER_COUNT / durationS,
        cluster.controllerLoop.totalNanos / 1e9 / durationS,
        cluster.controllerLoop.longestTaskNanos / 1_000_000,
        cluster.countActions() - earlierActionCount,
        cluster.shards.size(),
        cluster.computePeakRatio(FakeBroker::getLeaderLoad),
        peerCounts.getAverage(),
        peerCounts.getMax());
  }
}
