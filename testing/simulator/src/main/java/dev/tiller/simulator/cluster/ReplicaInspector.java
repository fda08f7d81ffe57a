package dev.tiller.simulator.cluster;

import com.google.protobuf.ByteString;
import dev.tiller.broker.Broker;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.transport.buffer.BufferTracker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Looks inside the brokers, for what no client can see. */
public final class ReplicaInspector {
  /** Outputs that were committed as the disks filled wait in the outbox until space is freed. */
  private static final String FULL_DISK_REASON =
      "(its leader, broker \\d+, refuses or delays commits whose outputs [^;]*; )?"
          + "(the disk of broker \\d+ is full(; )?)+";

  private static final int POLL_INTERVAL_MS = 300;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;

  public ReplicaInspector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
  }

  /**
   * Returns whether every broker runs on intact rows, and every voter that any replica knows of is
   * verified.
   */
  public boolean areAllVotersVerified() {
    Set<List<Integer>> voters = new HashSet<>();
    Set<List<Integer>> verifiedReplicas = new HashSet<>();
    for (SimulatedBroker machine : cluster.listBrokers()) {
      Broker broker = machine.findBroker();
      List<ReplicaStatus> replicas = findReplicas(machine);
      // A restarted broker has its ID, and lists no replica, until it has checked its address.
      if (broker == null
          || replicas == null
          || !broker.getReplicaHost().isReady()
          || hasDamagedRows(machine)) {
        return false;
      }
      for (ReplicaStatus replica : replicas) {
        replica
            .membership()
            .voterIds()
            .forEach(voterId -> voters.add(List.of(replica.shardId(), voterId)));
        if (replica.verified()) {
          verifiedReplicas.add(List.of(replica.shardId(), broker.getControlAgent().getBrokerId()));
        } else if (replica.range() != null) {
          return false;
        }
      }
    }
    return verifiedReplicas.containsAll(voters);
  }

  /** Returns whether no leader reports a voter that is silent, unverified or far behind. */
  public boolean areAllVotersCaughtUp() {
    return cluster.listBrokers().stream()
        .map(this::findReplicas)
        .allMatch(
            replicas ->
                replicas != null
                    && replicas.stream()
                        .allMatch(
                            replica ->
                                Collections.disjoint(
                                    replica.laggingFollowerIds(),
                                    replica.membership().voterIds())));
  }

  /**
   * Returns whether every broker answers, and no leader has a demoted voter or a promotion that is
   * uncommitted, which its followers may lack.
   */
  public boolean areAllVotersPromoted() {
    List<ReplicaStatus> replicas = new ArrayList<>();
    for (SimulatedBroker machine : cluster.listBrokers()) {
      List<ReplicaStatus> brokerReplicas = findReplicas(machine);
      if (brokerReplicas == null) {
        return false;
      }
      replicas.addAll(brokerReplicas);
    }
    return replicas.stream()
        .filter(replica -> replica.membership().demotedVoterId() != 0)
        .noneMatch(demoting -> isDemotionInEffect(demoting, replicas));
  }

  private static boolean isDemotionInEffect(ReplicaStatus demoting, List<ReplicaStatus> replicas) {
    return replicas.stream()
        .filter(replica -> replica.shardId() == demoting.shardId())
        .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
        .anyMatch(leader -> leader.equals(demoting) || !leader.membership().committed());
  }

  /** Returns whether a broker's metadata has every shard with the replicas that it has now. */
  public boolean hasCurrentRoutes(SimulatedBroker machine) {
    ClusterStatus status = cluster.awaitSuccess(() -> cluster.getAdmin().getClusterStatus(true));
    Broker broker = machine.findBroker();
    if (broker == null) {
      return false;
    }
    Map<Integer, Set<Integer>> replicaIdsByShard = new HashMap<>();
    broker
        .getControlAgent()
        .getRouting()
        .getShardsList()
        .forEach(
            route ->
                replicaIdsByShard.put(route.getShardId(), Set.copyOf(route.getReplicaIdsList())));
    return status.shards().stream()
        .allMatch(
            shard -> Set.copyOf(shard.replicaIds()).equals(replicaIdsByShard.get(shard.shardId())));
  }

  /** Returns whether a broker has started, has no replica, and has metadata that gives it none. */
  public boolean isRunningWithoutReplicas(SimulatedBroker machine) {
    Broker broker = machine.findBroker();
    return broker != null
        && broker.getReplicaHost().isReady()
        && broker.getControlAgent().getRouting().getShardsList().stream()
            .noneMatch(
                route -> route.getReplicaIdsList().contains(broker.getControlAgent().getBrokerId()))
        && List.of().equals(findReplicas(machine));
  }

  /** Runs an idle cluster until every shard is healthy and its replicas have stored equal rows. */
  public void awaitEqualReplicas() {
    long deadlineMs = scheduler.getNowMs() + SimulatedCluster.PROGRESS_TIMEOUT_MS;
    for (String problem = findDifference(); problem != null; problem = findDifference()) {
      if (scheduler.getNowMs() > deadlineMs) {
        throw new AssertionError(problem);
      }
      scheduler.runForMs(POLL_INTERVAL_MS);
    }
  }

  /** Fails unless each running broker releases every buffer that it holds now. */
  public void awaitReleasedBuffers() {
    for (SimulatedBroker broker : cluster.listBrokers()) {
      SimulatedProcess process = broker.getProcess();
      BufferTracker buffers = process.replaceBufferTracker();
      scheduler.runUntil(
          () -> !process.isAlive() || buffers.getUnreleasedCount() == 0,
          SimulatedCluster.PROGRESS_TIMEOUT_MS,
          () ->
              broker
                  + " leaked "
                  + buffers.getUnreleasedCount()
                  + " buffers; "
                  + buffers.describeOldestBuffer());
    }
  }

  /** Describes every replica, to explain a failure. */
  public String describeReplicas() {
    return cluster.listBrokers().stream()
        .map(machine -> machine + ": " + findReplicas(machine))
        .collect(Collectors.joining("\n"))
        .replace("ReplicaStatus", "\n  ");
  }

  /** Returns the replicas of a broker, or null if it does not answer. */
  public @Nullable List<ReplicaStatus> findReplicas(SimulatedBroker machine) {
    Broker broker = machine.findBroker();
    if (broker == null || broker.getControlAgent().getBrokerId() == 0) {
      return null;
    }
    CompletableFuture<List<ReplicaStatus>> replicas =
        broker.getReplicaHost().getReplicaManager().listReplicas();
    scheduler.runForMs(1);
    return replicas.getNow(null);
  }

  /** Returns the keys of a table's checkpointed rows on {@code machine}. */
  public static List<RowKey> listRowKeys(SimulatedBroker machine, int table) {
    return machine
        .getStoredRows()
        .scan(
            RowKeys.encodeBound(table, 0),
            RowKeys.encodeBound(table, RouteKeys.END_KEY),
            Integer.MAX_VALUE,
            Long.MAX_VALUE)
        .rows()
        .stream()
        .map(row -> RowKeys.decodeKey(row.key()))
        .toList();
  }

  private @Nullable String findDifference() {
    for (SimulatedBroker machine : cluster.listBrokers()) {
      if (hasDamagedRows(machine)) {
        return machine + " has not replaced its damaged store";
      }
    }
    ClusterStatus status = cluster.awaitResult(cluster.getAdmin().getClusterStatus(true));
    for (ClusterStatus.Shard shard : status.shards()) {
      // Replicas must also become equal while full disks, and nothing else, block their shard.
      if (shard.health() != ClusterStatus.Health.HEALTHY
          && !shard.reason().matches(FULL_DISK_REASON)) {
        return "no progress: " + shard;
      }
      List<List<KeyValue>> copies = new ArrayList<>();
      for (SimulatedBroker machine : cluster.listBrokers()) {
        Broker broker = machine.findBroker();
        if (broker != null && shard.replicaIds().contains(broker.getControlAgent().getBrokerId())) {
          copies.add(readRows(machine, shard));
        }
      }
      if (copies.size() != shard.replicaIds().size()
          || !copies.stream().allMatch(copies.get(0)::equals)) {
        return "the replicas differ in " + shard;
      }
    }
    return null;
  }

  private static boolean hasDamagedRows(SimulatedBroker machine) {
    if (machine.getDisk().hasDamagedRows() || machine.findBroker() == null) {
      return machine.getDisk().hasDamagedRows();
    }
    try {
      machine
          .getStoredRows()
          .scan(ByteString.EMPTY, ByteString.fromHex("ff"), Integer.MAX_VALUE, Long.MAX_VALUE);
      return false;
    } catch (CorruptionException damagedValue) {
      return true;
    }
  }

  private static List<KeyValue> readRows(SimulatedBroker machine, ClusterStatus.Shard shard) {
    List<KeyValue> rows = new ArrayList<>();
    for (int table = 1; table <= RowKey.MAX_TABLE; table++) {
      rows.addAll(
          machine
              .getStoredRows()
              .scan(
                  RowKeys.encodeBound(table, shard.startKey()),
                  RowKeys.encodeBound(table, shard.endKey()),
                  Integer.MAX_VALUE,
                  Long.MAX_VALUE)
              .rows());
    }
    return rows;
  }
}
