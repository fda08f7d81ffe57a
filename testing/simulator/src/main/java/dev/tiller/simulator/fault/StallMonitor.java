package dev.tiller.simulator.fault;

import com.google.common.collect.Sets;
import dev.tiller.broker.Broker;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.ReplicaStatus.Members;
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
 * voters is healthy and connected. A demoted voter does not count, but must be promoted within that
 * time once all voters are healthy and connected.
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
  private Map<String, Long> startTimesMsByProblem = Map.of();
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
    Map<String, Long> startTimesMs = new TreeMap<>();
    polledReplicas.stream()
        .collect(Collectors.groupingBy(replica -> replica.status().shardId()))
        .forEach(
            (shardId, replicas) -> {
              if (!recordProgress(shardId, replicas)
                  && !hasWorkingLeader(replicas)
                  && hasHealthyMajority(replicas)) {
                checkDuration("a healthy majority but no working leader", replicas, startTimesMs);
              }
              if (hasNeedlessDemotion(replicas)) {
                checkDuration("a healthy voter that is demoted", replicas, startTimesMs);
              }
            });
    startTimesMsByProblem = startTimesMs;
  }

  private void checkDuration(
      String condition, List<Replica> replicas, Map<String, Long> startTimesMs) {
    String problem = "shard %d has had %s".formatted(replicas.get(0).status().shardId(), condition);
    long startMs = startTimesMsByProblem.getOrDefault(problem, scheduler.getNowMs());
    startTimesMs.put(problem, startMs);
    if (scheduler.getNowMs() - startMs > MAX_STALL_MS) {
      scheduler.reportViolation("%s since %d ms: %s".formatted(problem, startMs, replicas));
    }
  }

  /**
   * Returns whether a leader has committed since the last poll, as over a relayed link. Applying
   * entries that were committed earlier is no progress.
   */
  private boolean recordProgress(int shardId, List<Replica> replicas) {
    long appliedIndex =
        replicas.stream().mapToLong(replica -> replica.status().appliedIndex()).max().orElse(0);
    long previousIndex = maxAppliedIndexes.getOrDefault(shardId, 0L);
    maxAppliedIndexes.put(shardId, Math.max(previousIndex, appliedIndex));
    return replicas.stream()
        .map(Replica::status)
        .anyMatch(status -> isCommittingLeader(status) && status.appliedIndex() > previousIndex);
  }

  private static boolean isCommittingLeader(ReplicaStatus status) {
    return status.role() == ReplicaStatus.Role.LEADER
        && status.stall() != ReplicaStatus.Stall.COMMIT;
  }

  private boolean hasNeedlessDemotion(List<Replica> replicas) {
    return replicas.stream()
        .map(Replica::status)
        .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
        .map(ReplicaStatus::membership)
        .filter(membership -> membership.demotedVoterId() != 0)
        .anyMatch(
            membership -> {
              List<Replica> voters =
                  replicas.stream()
                      .filter(replica -> membership.voterIds().contains(replica.brokerId()))
                      .filter(this::isHealthy)
                      .toList();
              return voters.size() == membership.voterIds().size() && areAllConnected(voters);
            });
  }

  private boolean acceptsConnections(Replica replica) {
    return !cluster.getNetwork().isRefusingConnections(replica.machine().getProcess().getHost());
  }

  private boolean hasWorkingLeader(List<Replica> replicas) {
    return replicas.stream()
        .anyMatch(
            leader ->
                isCommittingLeader(leader.status())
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

  /** An uncommitted promotion may have been committed elsewhere, so it enlarges the quorum. */
  private boolean canElectLeader(List<Replica> group) {
    List<Members> memberships =
        group.stream().map(replica -> replica.status().membership()).toList();
    Members first = memberships.get(0);
    return memberships.stream()
            .allMatch(
                members ->
                    members.index() == first.index()
                        && members.voterIds().equals(first.voterIds())
                        && members.demotedVoterId() == first.demotedVoterId()
                        && 2 * group.size() > members.latestVoterCount())
        && areAllConnected(group);
  }

  private boolean areAllConnected(List<Replica> group) {
    return group.stream()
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
    return acceptsConnections(first)
        && acceptsConnections(second)
        && !cluster.getNetwork().isPathBlocked(firstHost, secondHost)
        && !cluster.getNetwork().isPathBlocked(secondHost, firstHost);
  }
}
