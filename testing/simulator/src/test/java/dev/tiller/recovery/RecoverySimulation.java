package dev.tiller.recovery;

import static dev.tiller.recovery.RecordedPipelines.BACKLOG;
import static dev.tiller.recovery.RecordedPipelines.QUEUES;
import static dev.tiller.recovery.RecordedPipelines.TEMPORARY;
import static dev.tiller.recovery.RecordedPipelines.TOPIC;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.disk.SimulatedDisk;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedThread;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Loses the disks of a shard's majority at a random moment under load, and recovers. */
final class RecoverySimulation {
  private static final int MIN_BROKER_COUNT = 5;

  final RecordedPipelines pipelines = new RecordedPipelines();

  private final Scheduler scheduler;
  private final Map<String, Integer> queueIds = new HashMap<>();
  private SimulatedCluster cluster;

  RecoverySimulation(long seed) {
    scheduler = new Scheduler(seed, null);
    cluster =
        new SimulatedCluster(
            scheduler,
            new SimpleMeterRegistry(),
            Map.of(
                "control.planner.merge-delay-ms", "300",
                "queue.timing.revocation-retention-ms", "1000"));
  }

  /** Returns whether the seed has drawn a cluster in which some shards survive two lost disks. */
  boolean hasSuitableCluster() {
    return cluster.listBrokers().size() >= MIN_BROKER_COUNT && cluster.getReplicaCount() == 3;
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  /** Stops all brokers in the end, and returns those that still have their disks. */
  List<SimulatedBroker> runUntilDisksAreLost() {
    createQueues();
    SimulatedThread thread = cluster.createClientThread("application");
    TillerClient client = cluster.createTokenClient(thread, "");
    pipelines.startProducer(client, thread, scheduler.drawValue(60, 150));
    QUEUES.stream()
        .filter(queue -> !queue.equals(BACKLOG))
        .forEach(queue -> pipelines.startWorker(client, queue));
    scheduler.runForMs(1500);
    if (scheduler.drawChance(0.5)) {
      cluster.getAdmin().deleteQueue(TEMPORARY);
    }
    String splitQueue = scheduler.drawElement(QUEUES);
    int splitShardId = findShard(getMiddleKey(splitQueue)).shardId();
    ClusterStatus.Shard victim = findShard(getMiddleKey(scheduler.drawElement(QUEUES)));
    scheduler.scheduleAfterMs(
        scheduler.getRandom().nextInt(8000),
        () -> cluster.getAdmin().splitShard(splitShardId, getMiddleKey(splitQueue)));
    scheduler.runForMs(scheduler.getRandom().nextInt(8000));

    List<SimulatedBroker> survivors = new ArrayList<>(cluster.listBrokers());
    List<SimulatedBroker> lostBrokers =
        new ArrayList<>(victim.replicaIds().stream().map(id -> survivors.get(id - 1)).toList());
    if (scheduler.drawChance(0.8)) {
      SimulatedBroker laggingBroker = scheduler.drawElement(lostBrokers);
      lostBrokers.remove(laggingBroker);
      laggingBroker.getProcess().pauseForMs(10_000);
      scheduler.runForMs(scheduler.drawValue(0, 300, 1000, 3000));
    }
    lostBrokers.forEach(broker -> broker.crashProcess(true));
    survivors.removeAll(lostBrokers);
    scheduler.runForMs(scheduler.drawValue(0, 0, 50, 2000));
    survivors.forEach(broker -> broker.crashProcess(scheduler.drawChance(0.5)));
    thread.getProcess().kill();
    lostBrokers.forEach(broker -> broker.getDisk().eraseData());
    scheduler.runForMs(10_000);
    return survivors;
  }

  /** Recovers in place if that is requested and enough brokers survive, else on new brokers. */
  RecoveryReport recoverCluster(List<SimulatedBroker> survivors, boolean prefersInPlace)
      throws IOException {
    boolean isInPlace = prefersInPlace && survivors.size() >= 3;
    List<StoppedDisk> disks = survivors.stream().map(StoppedDisk::new).toList();
    SimulatedThread thread = cluster.createClientThread("recovery");
    RecoveryEnvironment environment =
        new RecoveryEnvironment(
            () -> Instant.ofEpochMilli(thread.getWallClockMs()), scheduler.getRandom());
    RecoveryPlan plan =
        RecoveryPlan.createCheckedPlan(new Survey(disks, text -> {}), 0, isInPlace, text -> {});
    if (isInPlace) {
      String recoveryId =
          plan.planInPlace(environment).writeFiles(cluster.getBackups(), text -> {});
      RecoveryInstaller installer = new RecoveryInstaller(cluster.getBackups(), recoveryId);
      for (int index = 0; index < disks.size(); index++) {
        SimulatedBroker broker = survivors.get(index);
        installer.applyRecovery(
            disks.get(index).readMembership(),
            broker.createStorage(),
            SimulatedDisk.AMPLE_FREE_BYTES);
        broker.getDisk().applyCrash(false);
        broker.startProcess();
      }
    } else {
      String backupId = plan.writeBackup(cluster.getBackups(), text -> {}, environment);
      cluster = cluster.startEmptyCopy(3);
      cluster.awaitResult(cluster.restoreBackup(backupId));
    }
    return plan.getReport();
  }

  /** Gives each queue, and the topic, shards of its own. */
  private void createQueues() {
    AdminClient admin = cluster.getAdmin();
    cluster.awaitResult(admin.setBalancingEnabled(false));
    QueueOptions options = QueueOptions.DEFAULT.withLeaseDuration(Duration.ofSeconds(3));
    QUEUES.forEach(
        queue -> queueIds.put(queue, cluster.awaitResult(admin.createQueue(queue, options)).id()));
    queueIds.put(TOPIC, cluster.awaitResult(admin.getTopicAdmin().putTopic(TOPIC)).id());
    for (String queue : RecordedPipelines.SUBSCRIBERS) {
      cluster.awaitResult(admin.getTopicAdmin().putSubscription(TOPIC, queue));
    }
    queueIds.values().stream().sorted().map(RouteKeys::getQueueStart).forEach(this::splitAt);
    splitAt(getMiddleKey(TEMPORARY));
  }

  void splitAt(long routeKey) {
    for (ClusterStatus.Shard shard = findShard(routeKey);
        shard.startKey() != routeKey;
        shard = findShard(routeKey)) {
      cluster.awaitResult(
          cluster.getAdmin().splitShard(shard.shardId(), routeKey).exceptionally(refusal -> null));
      scheduler.runForMs(500);
    }
  }

  private long getMiddleKey(String queue) {
    return RouteKeys.ofHash(queueIds.get(queue), Integer.MIN_VALUE);
  }

  ClusterStatus.Shard findShard(long routeKey) {
    return cluster.awaitSuccess(() -> cluster.getAdmin().getClusterStatus(true)).shards().stream()
        .filter(shard -> shard.startKey() <= routeKey && routeKey < shard.endKey())
        .findFirst()
        .orElseThrow();
  }
}
