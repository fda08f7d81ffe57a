package dev.tiller.simulator.fault;

import dev.tiller.broker.Broker;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.shard.Catalog;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.workload.Workload;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Splits, uses and deletes a queue, so that its shards merge under the faults of {@link
 * MergeDisturber} and {@link UncommittedMerge}, or while a broker is down. It needs a cluster whose
 * voters are all verified.
 */
final class DisturbedMerge {
  private static final String QUEUE = "disturbed-merge";
  private static final int KEY_COUNT = 6;
  private static final int OUTPUT_COUNT = 24;
  private static final int POLL_MS = 100;
  private static final int SPLIT_TIMEOUT_MS = 2000;
  private static final int MERGE_TIMEOUT_MS = 5000;

  /** Exceeds the retention of the log, so that the absent broker needs snapshots. */
  private static final int LOG_REUSE_MS = 4000;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Scheduler scheduler;
  private final AdminClient admin;

  /** The one-byte bodies of the outputs that were stored before the queue's deletion. */
  private final Set<Byte> storedBodies = new HashSet<>();

  DisturbedMerge(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    scheduler = cluster.getScheduler();
    admin = cluster.getAdmin();
  }

  /** Runs until every shard serves again. */
  void injectFault() {
    int queueId = cluster.awaitSuccess(() -> admin.putQueue(QUEUE, QueueOptions.DEFAULT)).id();
    long startKey = RouteKeys.getQueueStart(queueId);
    long endKey = RouteKeys.getQueueEnd(queueId);
    long middleKey = startKey + (endKey - startKey) / 2;
    SimulatedBroker absent =
        scheduler.drawChance(0.3) ? scheduler.drawElement(cluster.listBrokers()) : null;
    MergeDisturber disturber = new MergeDisturber(cluster, startKey, endKey);
    if (absent != null) {
      cluster.setAbsentBroker(absent);
      absent.crashProcess(false);
    }
    // The shard at endKey outlives its parent.
    List.of(startKey, middleKey, endKey).forEach(this::splitAt);
    boolean losesMerge = absent == null && scheduler.drawChance(0.5);
    if (losesMerge || scheduler.drawChance(0.5)) {
      commitOutputs();
    } else {
      // Shards without rows or a recent split are chosen by the same poll, and so form one run.
      scheduler.runForMs(SPLIT_TIMEOUT_MS);
      int shardId = findShard(startKey).shardId();
      disturber.splitAtDrain(
          () -> workload.countOutcome("split", admin.splitShard(shardId, startKey + 1)));
    }
    if (losesMerge) {
      disturber.delayAbsorptions();
    }
    cluster.awaitSuccess(() -> admin.deleteQueue(QUEUE, queueId));
    if (losesMerge) {
      loseMerge(disturber);
    }
    waitUntil(() -> findShard(middleKey).startKey() < startKey, MERGE_TIMEOUT_MS);
    disturber.stopFaults();
    if (absent != null) {
      eraseAnotherDisk(absent);
    }
    workload.awaitServingShards(SimulatedCluster.PROGRESS_TIMEOUT_MS, "after a disturbed merge");
    checkDeadLetters();
  }

  private void splitAt(long key) {
    waitUntil(
        () ->
            awaitOutcome(admin.splitShard(findShard(key).shardId(), key))
                && findShard(key).startKey() == key,
        SPLIT_TIMEOUT_MS);
  }

  /** The outputs cross between the queue's shards, and so raise their outbox positions. */
  private void commitOutputs() {
    Producer producer = cluster.getOperatorClient().openProducer();
    for (int index = 0; index < KEY_COUNT; index++) {
      awaitOutcome(producer.send(createMessage(index, (byte) 0)));
    }
    awaitOutcome(producer.closeAsync(Duration.ZERO));
    LowLevelClient client = cluster.getOperatorClient().getLowLevelClient();
    ReceiveOptions options = new ReceiveOptions(1, Duration.ofMillis(POLL_MS), Duration.ZERO, 1);
    for (byte body = 1; body <= KEY_COUNT; body++) {
      byte outputBody = body;
      List<Message> outputs =
          IntStream.range(0, OUTPUT_COUNT)
              .mapToObj(index -> createMessage(index % KEY_COUNT, outputBody))
              .toList();
      for (Delivery delivery : cluster.awaitSuccess(() -> client.receive(QUEUE, options))) {
        if (awaitOutcome(client.commit(delivery.lease(), StateChange.KEEP, outputs))) {
          storedBodies.add(body);
        }
      }
    }
  }

  private void loseMerge(MergeDisturber disturber) {
    waitUntil(() -> disturber.findDelayedAbsorption() != null, MERGE_TIMEOUT_MS);
    RequestBody absorption = disturber.findDelayedAbsorption();
    if (absorption == null) {
      return;
    }
    ClusterStatus.Shard absorber =
        findShard(
            ProtobufRequest.unwrapRequest(absorption)
                .getTransfer()
                .getAbsorbShards()
                .getStartKey());
    for (SimulatedBroker machine : cluster.listBrokers()) {
      Broker broker = machine.findBroker();
      if (broker != null && broker.getControlAgent().getBrokerId() == absorber.leaderId()) {
        new UncommittedMerge(cluster, disturber, absorber, machine).injectFault(absorption);
        return;
      }
    }
  }

  /** The absent broker's disk is intact, so this is the only damaged one. */
  private void eraseAnotherDisk(SimulatedBroker absent) {
    scheduler.addCount("fault.missed-merge", 1);
    scheduler.runForMs(LOG_REUSE_MS);
    List<SimulatedBroker> others =
        cluster.listBrokers().stream().filter(broker -> broker != absent).toList();
    others.forEach(broker -> broker.crashProcess(false));
    scheduler.drawElement(others).getDisk().eraseData();
    cluster.setAbsentBroker(null);
    cluster.listBrokers().forEach(SimulatedBroker::startProcess);
  }

  private void checkDeadLetters() {
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = formatKey(index);
      boolean hasCopy =
          cluster
              .awaitSuccess(
                  () ->
                      admin
                          .getMessageAdmin()
                          .peekMessages(Catalog.SYSTEM_DEAD_LETTER_QUEUE, key, OUTPUT_COUNT))
              .stream()
              .anyMatch(message -> storedBodies.contains(message.body()[0]));
      if (hasCopy) {
        scheduler.reportViolation("P3: an output for " + key + " was stored again after a merge");
      }
    }
  }

  /** A timeout is no failure: the cluster may have too few shards, or a level without merges. */
  private void waitUntil(BooleanSupplier condition, int timeoutMs) {
    long deadlineMs = scheduler.getNowMs() + timeoutMs;
    while (!condition.getAsBoolean() && scheduler.getNowMs() < deadlineMs) {
      scheduler.runForMs(POLL_MS);
    }
  }

  /** Returns whether {@code request} has succeeded. */
  private boolean awaitOutcome(CompletableFuture<?> request) {
    return cluster.awaitResult(request.handle((result, failure) -> failure == null));
  }

  private ClusterStatus.Shard findShard(long key) {
    return cluster.awaitSuccess(() -> admin.getClusterStatus(true)).shards().stream()
        .filter(shard -> shard.startKey() <= key && key < shard.endKey())
        .findFirst()
        .orElseThrow();
  }

  private static Message createMessage(int keyIndex, byte body) {
    return Message.of(QUEUE, formatKey(keyIndex), new byte[] {body});
  }

  private static String formatKey(int index) {
    return QUEUE + "-" + index;
  }
}
