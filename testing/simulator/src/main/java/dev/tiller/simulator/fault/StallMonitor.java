package dev.tiller.simulator.fault;

import com.google.common.collect.Sets;
import dev.tiller.broker.Broker;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Fails the seed if a shard has no working leader for {@link #MAX_STALL_MS} while a majority of its
 * voters is healthy and connected. A demoted voter does not count.
 */
final class StallMonitor {
  /** Covers the longest election timeout, after a leader has taken 1 s to step down. */
  private static final int MAX_STALL_MS = 3000;

  private static final int POLL_INTERVAL_MS = 100;

  private record Replica(SimulatedBroker machine, int brokerId, ReplicaStatus status) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Map<SimulatedBroker, Long> impairedUntilMs = new HashMap<>();
  private final List<Replica> polledReplicas = new ArrayList<>();
  private final Map<Integer, Long> maxAppliedIndexes = new HashMap<>();
  private Map<Integer, Long> stallStartTimesMs = Map.of();
  private long pollCount;
  private boolean isStopped;

  StallMonitor(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
  }

  /** Reports a fault that leaves the broker running and connected, such as a slow disk. */
  void recordImpairment(SimulatedBroker machine, int durationMs) {
    impairedUntilMs.merge(machine, scheduler.getNowMs() + durationMs, Math::max);
  }

  void stopPolling() {
    isStopped = true;
  }

  /** Checks the replies to the previous poll. A broker that has not replied is not healthy. */
  void pollReplicas() {
    if (isStopped) {
      return;
    }
    checkShards();
    polledReplicas.clear();
    pollCount++;
    cluster.listBrokers().forEach(this::pollBroker);
    scheduler.scheduleAfterMs(POLL_INTERVAL_MS, this::pollReplicas);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A missing reply is an expected outcome.
  private void pollBroker(SimulatedBroker machine) {
    Broker broker = machine.findBroker();
    int brokerId = broker == null ? 0 : broker.getControlAgent().getBrokerId();
    long pollNumber = pollCount;
    if (broker != null && brokerId != 0) {
      broker
          .getReplicaHost()
          .getReplicaManager()
          .listReplicas()
          .thenAccept(
              statuses -> {
                if (pollNumber == pollCount) {
                  statuses.forEach(
                      status -> polledReplicas.add(new Replica(machine, brokerId, status)));
                }
              });
    }
  }

  private void checkShards() {
    Map<Integer, Long> startTimesMs = new TreeMap<>();
    polledReplicas.stream()
        .collect(Collectors.groupingBy(replica -> replica.status().shardId()))
        .forEach(
            (shardId, replicas) -> {
              if (!recordProgress(shardId, replicas)
                  && !hasWorkingLeader(replicas)
                  && hasHealthyMajority(replicas)) {
                long startMs = stallStartTimesMs.getOrDefault(shardId, scheduler.getNowMs());
                startTimesMs.put(shardId, startMs);

                if (scheduler.getNowMs() - startMs > MAX_STALL_MS) {
                  scheduler.reportViolation(
                      "shard %d has had a healthy majority but no working leader since %d ms: %s"
                          .formatted(shardId, startMs, replicas));
                }
              }
            });
    stallStartTimesMs = startTimesMs;
  }

  /** Returns whether the shard has committed since the last poll, as over a relayed link. */
  private boolean recordProgress(int shardId, List<Replica> replicas) {
    long appliedIndex =
        replicas.stream().mapToLong(replica -> replica.status().appliedIndex()).max().orElse(0);
    long previousIndex = maxAppliedIndexes.getOrDefault(shardId, 0L);
    maxAppliedIndexes.put(shardId, Math.max(previousIndex, appliedIndex));
    return appliedIndex > previousIndex;
  }

  private boolean hasWorkingLeader(List<Replica> replicas) {
    return replicas.stream()
        .filter(replica -> replica.status().role() == ReplicaStatus.Role.LEADER)
        .anyMatch(
            leader ->
                leader.status().stall() != ReplicaStatus.Stall.COMMIT
                    && isMajority(
                        leader,
                        replicas.stream().filter(other -> areConnected(leader, other)).toList()));
  }

  /** Each pair must be connected: the only voter that reaches all others may have a shorter log. */
  private boolean hasHealthyMajority(List<Replica> replicas) {
    Set<Replica> healthy =
        replicas.stream()
            .filter(this::isHealthy)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    return Sets.powerSet(healthy).stream()
        .map(List::copyOf)
        .anyMatch(
            group -> !group.isEmpty() && isMajority(group.get(0), group) && canElectLeader(group));
  }

  private boolean canElectLeader(List<Replica> group) {
    return group.stream().map(replica -> replica.status().membership()).distinct().count() == 1
        && group.stream()
            .allMatch(first -> group.stream().allMatch(second -> areConnected(first, second)));
  }

  private boolean isHealthy(Replica replica) {
    ReplicaStatus status = replica.status();
    return impairedUntilMs.getOrDefault(replica.machine(), 0L) <= scheduler.getNowMs()
        && status.range() != null
        && status.verified()
        && !status.damaged()
        && status.membership().committed();
  }

  private static boolean isMajority(Replica observer, List<Replica> replicas) {
    List<Integer> voterIds = observer.status().membership().voterIds();
    int demotedId = observer.status().membership().demotedVoterId();
    return 2
            * replicas.stream()
                .map(Replica::brokerId)
                .filter(id -> id != demotedId && voterIds.contains(id))
                .count()
        > voterIds.size();
  }

  private boolean areConnected(Replica first, Replica second) {
    String firstHost = first.machine().getProcess().getHost();
    String secondHost = second.machine().getProcess().getHost();
    return !cluster.getNetwork().isPathBlocked(firstHost, secondHost)
        && !cluster.getNetwork().isPathBlocked(secondHost, firstHost);
  }
}
