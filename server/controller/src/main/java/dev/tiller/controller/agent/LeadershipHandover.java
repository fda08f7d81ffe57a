package dev.tiller.controller.agent;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Transfers every local leadership before a shutdown, without the controller. Owned by the agent's
 * loop.
 */
final class LeadershipHandover {
  private final AgentContext context;
  private final LocalView localView;
  private final Map<Integer, Set<Integer>> unelectableIdsByShard;
  private final Runnable onFinished;
  private final long deadlineMs;
  private long nextStartMs = Long.MIN_VALUE;
  private final Set<Integer> startedShardIds = new HashSet<>();
  private final Map<Integer, Integer> targetIdsByShard = new HashMap<>();
  private final Map<Integer, Long> transferTermsByShard = new HashMap<>();

  /** By shard: the targets that returned its leadership, probably because they are stopping too. */
  private final SetMultimap<Integer, Integer> returningIdsByShard = HashMultimap.create();

  LeadershipHandover(
      AgentContext context,
      LocalView localView,
      Map<Integer, Set<Integer>> unelectableIdsByShard,
      Runnable onFinished) {
    this.context = context;
    this.localView = localView;
    this.unelectableIdsByShard = unelectableIdsByShard;
    this.onFinished = onFinished;
    deadlineMs = context.getLoop().getMonotonicMs() + context.getSettings().brokerTimeoutMs();
  }

  /**
   * Repeats until each shard that was led here has another leader or no target left, or the
   * deadline passes.
   */
  void transferLeaderships() {
    localView.pollReplicas(
        reports -> {
          reports.forEach(this::recordReturnedLeadership);
          List<ReplicaReport> unfinished = reports.stream().filter(this::isUnfinished).toList();
          if (unfinished.isEmpty() || context.getLoop().getMonotonicMs() >= deadlineMs) {
            onFinished.run();
            return;
          }
          for (ReplicaReport report : unfinished) {
            if (report.getLeading()
                && admitTransfer(report.getRoute().getShardId(), unfinished.size())) {
              transferLeadership(report);
            }
          }
          context
              .getLoop()
              .schedule(context.getSettings().getCoalescingDelayMs(), this::transferLeaderships);
        });
  }

  /**
   * Starts the transfers one at a time. In a rolling restart, the successor has just started, and
   * several new shards at once would saturate it.
   */
  private boolean admitTransfer(int shardId, int unfinishedCount) {
    long nowMs = context.getLoop().getMonotonicMs();
    if (nowMs >= nextStartMs && startedShardIds.add(shardId)) {
      long intervalMs = (deadlineMs - nowMs) / (2L * unfinishedCount);
      // An interval below the polling delay would not leave time for all shards.
      nextStartMs = nowMs + intervalMs - intervalMs % context.getSettings().getCoalescingDelayMs();
    }
    return startedShardIds.contains(shardId);
  }

  private void recordReturnedLeadership(ReplicaReport report) {
    int shardId = report.getRoute().getShardId();
    if (report.getLeading()
        && report.getTerm() > transferTermsByShard.getOrDefault(shardId, Long.MAX_VALUE)) {
      returningIdsByShard.put(shardId, targetIdsByShard.get(shardId));
    }
  }

  /** The successor may need this broker's vote, so stepping down does not finish a transfer. */
  private boolean isUnfinished(ReplicaReport report) {
    ShardRoute route = report.getRoute();
    return report.getLeading()
        ? route.getReplicaIdsCount() > 1 + returningIdsByShard.get(route.getShardId()).size()
        : route.getLeaderId() == 0 && targetIdsByShard.containsKey(route.getShardId());
  }

  /** Prefers the followers that reached a quorum without this broker at the last stop check. */
  private List<Integer> listCandidateIds(ReplicaReport report) {
    ShardRoute route = report.getRoute();
    List<Integer> followerIds =
        route.getReplicaIdsList().stream()
            .filter(id -> id != context.membership().getBrokerId())
            .filter(id -> !returningIdsByShard.containsEntry(route.getShardId(), id))
            .filter(id -> !report.getLaggingFollowerIdsList().contains(id))
            .toList();
    Set<Integer> unelectableIds = unelectableIdsByShard.getOrDefault(route.getShardId(), Set.of());
    List<Integer> electableIds =
        followerIds.stream().filter(id -> !unelectableIds.contains(id)).toList();
    return electableIds.isEmpty() ? followerIds : electableIds;
  }

  /**
   * Keeps an earlier target while it is usable, and otherwise spreads the shards over followers.
   */
  private void transferLeadership(ReplicaReport report) {
    int shardId = report.getRoute().getShardId();
    List<Integer> candidateIds = listCandidateIds(report);
    if (candidateIds.isEmpty()) {
      return;
    }
    int targetId = targetIdsByShard.getOrDefault(shardId, 0);
    if (!candidateIds.contains(targetId)) {
      targetId =
          Collections.min(
              candidateIds,
              Comparator.comparingInt(id -> Collections.frequency(targetIdsByShard.values(), id)));
      targetIdsByShard.put(shardId, targetId);
    }
    transferTermsByShard.put(shardId, report.getTerm());
    AgentEnvironment environment = context.environment();
    environment.runWhenComplete(
        environment.replicas().transferLeadership(shardId, targetId), started -> {});
  }
}
