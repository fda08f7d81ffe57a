package dev.tiller.client.internal;

import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.Ticket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Since when each shard's backlog has waited, according to its last report to a receive. A receive
 * places its credit before any shard has answered it, so it goes by its predecessors' reports.
 * Owned by the loop.
 */
public final class BacklogHistory {
  private static final int MAX_ENTRY_COUNT = 10_000;
  private static final long STALL_BACKOFF_MS = 10_000;

  /**
   * A subscription that enters a partition with a valid ticket can get grants that nobody reads.
   * The partition must begin within this time after the ticket has arrived.
   */
  private static final long MAX_TICKET_AGE_MS = 20;

  private record RecentTicket(Ticket ticket, long arrivalMs) {}

  private record Source(int shardId, List<Integer> queueIds) {}

  /** The least recently used comes first. */
  private final Map<Source, Long> startTimesMs = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Integer, Long> backoffEndTimesMsByShardId = new HashMap<>();
  private final Map<Integer, Long> roundTripsMsByShardId = new HashMap<>();
  private final Map<Integer, RecentTicket> ticketsByShardId = new HashMap<>();
  private final Set<Source> probedSources = new HashSet<>();

  /** Hides the backlogs of a shard for {@link #STALL_BACKOFF_MS}. */
  public void recordStall(int shardId, long nowMs) {
    backoffEndTimesMsByShardId.put(shardId, nowMs + STALL_BACKOFF_MS);
  }

  /** Records how long the request for a ticket took, which a shard answers without a read. */
  public void recordRoundTrip(int shardId, long roundTripMs) {
    roundTripsMsByShardId.put(shardId, roundTripMs);
  }

  public void recordTicket(int shardId, Ticket ticket, long nowMs) {
    ticketsByShardId.put(shardId, new RecentTicket(ticket, nowMs));
  }

  /** Returns a ticket that has just arrived for an earlier receive, or null. */
  public @Nullable Ticket findRecentTicket(int shardId, long nowMs) {
    RecentTicket recent = ticketsByShardId.get(shardId);
    return recent != null && nowMs - recent.arrivalMs() < MAX_TICKET_AGE_MS
        ? recent.ticket()
        : null;
  }

  /** Returns 0 if no round trip is known. */
  public long getRoundTripMs(int shardId) {
    return roundTripsMsByShardId.getOrDefault(shardId, 0L);
  }

  /** Returns false if a {@code BacklogProbe} already runs for this shard and these queues. */
  public boolean tryStartProbe(int shardId, List<Integer> queueIds) {
    return probedSources.add(new Source(shardId, queueIds));
  }

  public void finishProbe(int shardId, List<Integer> queueIds) {
    probedSources.remove(new Source(shardId, queueIds));
  }

  public void recordStatus(
      int shardId, List<Integer> queueIds, SubscriptionStatus status, long nowMs) {
    if (status.backlog() == 0) {
      forgetBacklog(shardId, queueIds);
      return;
    }
    startTimesMs.put(new Source(shardId, queueIds), nowMs - status.backlogAgeMs());
    if (startTimesMs.size() > MAX_ENTRY_COUNT) {
      startTimesMs.remove(startTimesMs.keySet().iterator().next());
    }
  }

  public void forgetBacklog(int shardId, List<Integer> queueIds) {
    startTimesMs.remove(new Source(shardId, queueIds));
  }

  /** Returns 0 if no backlog is known or the shard has stalled recently. */
  public long getAgeMs(int shardId, List<Integer> queueIds, long nowMs) {
    if (nowMs < backoffEndTimesMsByShardId.getOrDefault(shardId, nowMs)) {
      return 0;
    }
    return nowMs - startTimesMs.getOrDefault(new Source(shardId, queueIds), nowMs);
  }
}
