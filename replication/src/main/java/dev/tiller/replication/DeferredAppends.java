package dev.tiller.replication;

import dev.tiller.raft.Entry;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RaftStatus.FollowerStatus;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Holds a busy leader's append requests to the voters outside a majority until the next tick. By
 * then most of their messages have been processed and deleted, so the bodies need to be neither
 * sent nor written a third time. To Raft this is a slow network. If a member of the majority stops,
 * commits wait for the next tick. See {@code journal/deferred-replication.md}. Owned by the shard's
 * loop.
 */
final class DeferredAppends {
  /** A follower that missed a tick stays outside the majority for this many. */
  private static final int LATENESS_MEMORY_TICKS = 20;

  private record DeferredMessage(int receiverId, RaftMessage message, AppendRequest request) {}

  private final Replica replica;
  private final RaftNode node;
  private final HostContext host;
  private final IntList deferredVoterIds = new IntArrayList();
  private final List<DeferredMessage> messages = new ArrayList<>();
  private final Map<Integer, Long> lateTicksByFollower = new HashMap<>();
  private long tickCount;
  private long heldBytes;
  private long lastIndexAtPreviousTick;

  DeferredAppends(Replica replica) {
    this.replica = replica;
    node = replica.node;
    host = replica.shard.loop.host;
  }

  /** Sends {@code message} now or at the next tick, in order with the receiver's other requests. */
  void sendMessage(int receiverId, RaftMessage message) {
    if (!(message.body() instanceof AppendRequest request)
        || !deferredVoterIds.contains(receiverId)) {
      replica.shard.sendMessage(receiverId, message);
      return;
    }
    message.retainPayloads();
    messages.add(new DeferredMessage(receiverId, message, request));
    heldBytes += request.getSizeBytes();
    if (heldBytes >= deferredVoterIds.size() * host.settings.raft().maxInflightBytes() / 2) {
      sendHeldMessages();
    }
  }

  /** Sends what is held, including the node's heartbeat, and decides anew whether to defer. */
  void onTick() {
    tickCount++;
    stopDeferring();
    if (replica.getSession() != null && isBusy()) {
      recordLateFollowers();
      selectDeferredVoters();
      if (!isMajorityKeepingUp()) {
        deferredVoterIds.clear();
      }
    }
    lastIndexAtPreviousTick = node.getLastIndex();
  }

  /** Sends what is held, and holds nothing more before the next tick. */
  void stopDeferring() {
    sendHeldMessages();
    deferredVoterIds.clear();
  }

  private boolean isBusy() {
    long tickBytes = replica.shard.log.getPositions().getBytesAfter(lastIndexAtPreviousTick);
    return tickBytes * 1000 / host.settings.tickMs() >= host.settings.deferralBytesPerSecond();
  }

  private void recordLateFollowers() {
    lateTicksByFollower.values().removeIf(tick -> tick < tickCount - LATENESS_MEMORY_TICKS);
    for (FollowerStatus follower : node.getStatus().followers()) {
      if (follower.matchIndex() < lastIndexAtPreviousTick) {
        lateTicksByFollower.put(follower.replicaId(), tickCount);
      }
    }
  }

  /**
   * Takes the voters that were late most recently, and otherwise those that precede the leader, so
   * that even leadership gives even disk load.
   */
  private void selectDeferredVoters() {
    List<Integer> voterIds = node.getMembership().getVotersList();
    int leaderIndex = voterIds.indexOf(replica.shard.loop.getBrokerId());
    IntStream.range(1, voterIds.size())
        .mapToObj(distance -> voterIds.get(Math.floorMod(leaderIndex - distance, voterIds.size())))
        .sorted(Comparator.comparingLong(voterId -> -lateTicksByFollower.getOrDefault(voterId, 0L)))
        .limit((voterIds.size() - 1) / 2)
        .mapToInt(Integer::intValue)
        .forEach(deferredVoterIds::add);
  }

  private boolean isMajorityKeepingUp() {
    for (FollowerStatus follower : node.getStatus().followers()) {
      boolean isBehind =
          follower.matchIndex() < lastIndexAtPreviousTick
              && !deferredVoterIds.contains(follower.replicaId());
      if (isBehind || !follower.verified()) {
        return false;
      }
    }
    return node.getDurableIndex() >= lastIndexAtPreviousTick && !node.isTransferringLeadership();
  }

  private void sendHeldMessages() {
    for (DeferredMessage deferred : messages) {
      List<Entry> entries = new ArrayList<>(deferred.request().entries());
      entries.replaceAll(this::compactEntry);
      RaftMessage compacted = deferred.message().withBody(deferred.request().withEntries(entries));
      replica.shard.sendMessage(deferred.receiverId(), compacted);
      compacted.releasePayloads();
      deferred.message().releasePayloads();
    }
    messages.clear();
    heldBytes = 0;
  }

  private Entry compactEntry(Entry entry) {
    if (!entry.hasPayload()) {
      return entry;
    }
    SharedBuffer payload = replica.rows.compactPayload(entry);
    host.metrics.omittedBytes.increment(entry.payload().getLength() - payload.getLength());
    return entry.withPayload(payload);
  }
}
