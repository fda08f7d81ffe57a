package dev.tiller.replication;

import static java.util.Objects.requireNonNull;

import dev.tiller.raft.Entry;
import dev.tiller.raft.Membership;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftNode;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays a busy leader's append requests to the voters outside a majority for as long as the leader
 * holds their entries. By then most of their messages have been deleted, so the bodies need to be
 * neither sent nor written a third time. To Raft this is a slow network. If a member of the
 * majority stops, commits wait for one tick. See {@code journal/deferred-replication.md}. Owned by
 * the shard's loop.
 */
final class DeferredAppends {
  /** Deferral ends once the shard has not been busy for this many ticks. */
  private static final int MAX_QUIET_TICKS = 20;

  private final ShardIo shard;
  private final ReplicaRows rows;
  private final Supplier<@Nullable LeaderRowStore> sessionSupplier;
  private final RaftNode node;
  private final HostContext host;
  private final EventLoop eventLoop;
  private final DeferralSelector selector;

  /** One for each of {@link #deferredVoterIds}. */
  private final List<DeferredRequests> queues = new ArrayList<>();

  private List<Integer> deferredVoterIds = List.of();
  private int quietTickCount = MAX_QUIET_TICKS;
  private long lastIndexAtPreviousTick;

  /** When an entry was last committed, or the only uncommitted one was proposed. */
  private long commitWaitStartMs;

  DeferredAppends(
      ShardIo shard,
      RaftNode node,
      ReplicaRows rows,
      Supplier<@Nullable LeaderRowStore> sessionSupplier) {
    this.shard = shard;
    this.node = node;
    this.rows = rows;
    this.sessionSupplier = sessionSupplier;
    host = shard.loop.host;
    eventLoop = shard.loop.eventLoop;
    selector = new DeferralSelector(node, shard.loop.getBrokerId(), shard.shardId, host.successors);
  }

  /** Sends {@code message} now or later, in order with the receiver's other requests. */
  void sendMessage(int receiverId, RaftMessage message) {
    DeferredRequests queue = findQueue(receiverId);
    if (queue == null || !(message.body() instanceof AppendRequest request)) {
      shard.sendMessage(receiverId, message);
      return;
    }
    if (request.previousIndex() == node.getCommitIndex()) {
      restartCommitWait(eventLoop.getMonotonicMs());
    }
    queue.addRequest(message);
  }

  /**
   * Returns the log delay of this leader, or of its fastest follower that is not deferred if that
   * is longer.
   */
  double getWriteDelayMs() {
    Membership membership = node.getMembership();
    int leaderId = shard.loop.getBrokerId();
    double followerDelayMs = Double.POSITIVE_INFINITY;
    for (int index = 0; index < membership.getVotersCount(); index++) {
      int voterId = membership.getVoters(index);
      if (voterId != leaderId && findQueue(voterId) == null) {
        followerDelayMs = Math.min(followerDelayMs, getLogDelayMs(voterId));
      }
    }
    return Math.max(
        getLogDelayMs(leaderId), Double.isFinite(followerDelayMs) ? followerDelayMs : 0);
  }

  /** Notes that an entry has been committed. */
  void restartCommitWait(long nowMs) {
    commitWaitStartMs = nowMs;
  }

  /** Compacts the requests up to the held entry at {@code index}, which is about to be released. */
  void compactRequests(long index) {
    for (int queueIndex = 0; queueIndex < queues.size(); queueIndex++) {
      queues.get(queueIndex).compactRequests(index);
    }
  }

  /** Sends what is compacted, and decides anew whom to defer. */
  void onTick(IntPredicate lacksCores) {
    long tickBytes = shard.log.getPositions().getBytesAfter(lastIndexAtPreviousTick);
    quietTickCount =
        sessionSupplier.get() != null && isBusy(tickBytes)
            ? 0
            : Math.min(MAX_QUIET_TICKS, quietTickCount + 1);
    lastIndexAtPreviousTick = node.getLastIndex();
    if (quietTickCount == MAX_QUIET_TICKS || sessionSupplier.get() == null) {
      stopDeferring();
      selector.forgetLags();
      return;
    }
    setDeferredVoters(selector.selectVoters(tickBytes, lacksCores, this::getLogDelayMs));
    queues.forEach(DeferredRequests::onTick);
    selector.recordSentIndexes(this::getSentIndex);
    scheduleCommitTimeout();
  }

  /** Sends all requests, and delays none before the next tick. */
  void stopDeferring() {
    queues.forEach(DeferredRequests::sendAllRequests);
    queues.clear();
    deferredVoterIds = List.of();
  }

  /** Keeps the next tick from deferring the remaining voters in favour of {@code brokerId}. */
  void onPeerReset(int brokerId) {
    selector.recordReset(brokerId);
    stopDeferring();
  }

  void close() {
    queues.forEach(DeferredRequests::discardRequests);
    selector.forgetLags();
    stopDeferring();
  }

  private void setDeferredVoters(List<Integer> voterIds) {
    if (voterIds.equals(deferredVoterIds)) {
      return;
    }
    stopDeferring();
    deferredVoterIds = voterIds;
    IntPredicate canOmitRows = requireNonNull(sessionSupplier.get())::canOmitRows;
    for (int voterId : voterIds) {
      queues.add(
          new DeferredRequests(
              host.settings.raft().maxInflightBytes(),
              entry -> compactEntry(entry, canOmitRows),
              message -> shard.sendMessage(voterId, message)));
    }
  }

  /** Every wait of one tick's length includes a tick, so one timer per tick suffices. */
  private void scheduleCommitTimeout() {
    long commitIndex = node.getCommitIndex();
    if (!queues.isEmpty() && commitIndex < node.getLastIndex()) {
      long delayMs =
          commitWaitStartMs
              + (1L + selector.getToleranceTicks()) * host.settings.tickMs()
              - eventLoop.getMonotonicMs();
      eventLoop.schedule(
          Math.max(0, delayMs),
          () -> {
            if (node.getCommitIndex() == commitIndex) {
              stopDeferring();
            }
          });
    }
  }

  private double getLogDelayMs(int voterId) {
    return voterId == shard.loop.getBrokerId()
        ? host.backPressure.getLogDelayMs()
        : shard.loop.getOwner().logDelaysByPeer.get(voterId);
  }

  private boolean isBusy(long tickBytes) {
    return tickBytes * 1000 / host.settings.tickMs() >= host.settings.deferralBytesPerSecond();
  }

  private long getSentIndex(int voterId) {
    DeferredRequests queue = findQueue(voterId);
    return queue == null ? node.getLastIndex() : queue.getSentIndex(node.getLastIndex());
  }

  private @Nullable DeferredRequests findQueue(int voterId) {
    for (int queueIndex = 0; queueIndex < queues.size(); queueIndex++) {
      if (deferredVoterIds.get(queueIndex) == voterId) {
        return queues.get(queueIndex);
      }
    }
    return null;
  }

  private Entry compactEntry(Entry entry, IntPredicate canOmitRows) {
    SharedBuffer payload = rows.committedEntries.compactPayload(entry.index(), canOmitRows);
    if (payload == null) {
      entry.payload().retain();
      return entry;
    }
    host.metrics.omittedBytes.increment(entry.payload().getLength() - payload.getLength());
    return entry.withPayload(payload, node.getAppliedIndex());
  }
}
