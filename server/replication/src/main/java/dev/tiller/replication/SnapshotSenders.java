package dev.tiller.replication;

import dev.tiller.raft.Memberships;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Role;
import dev.tiller.replication.format.SnapshotReply;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.storage.CorruptionException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The snapshot transfers from one replica, at most one per receiver. Owned by the shard's loop. */
final class SnapshotSenders {
  /** Repeats a request when a permit is released. */
  private record PermitWaiter(SnapshotSenders owner, int receiverId) implements Runnable {
    @Override
    public void run() {
      owner.shard.loop.eventLoop.execute(() -> owner.retryTransfer(receiverId));
    }
  }

  private final ShardIo shard;
  private final RaftNode node;
  private final ReplicaRows rows;
  private final BooleanSupplier isDamaged;
  private final Consumer<CorruptionException> onDamage;
  private final Map<Integer, SnapshotSender> senders = new TreeMap<>();
  private boolean isClosed;

  SnapshotSenders(
      ShardIo shard,
      RaftNode node,
      ReplicaRows rows,
      BooleanSupplier isDamaged,
      Consumer<CorruptionException> onDamage) {
    this.shard = shard;
    this.node = node;
    this.rows = rows;
    this.isDamaged = isDamaged;
    this.onDamage = onDamage;
  }

  /**
   * Starts a transfer if the broker's limit allows. The node asks again after a tick, but that
   * alone can livelock:
   *
   * <ol>
   *   <li>Idle shards ask in the same order at every tick, and the first ones take all permits.
   *   <li>Their offers are refused, because their ranges overlap a replica that missed their split.
   *   <li>That replica's own snapshot never gets a permit.
   * </ol>
   */
  void startTransfer(int receiverId) {
    if (!canStartTransfer(receiverId)) {
      return;
    }
    if (isDamaged.getAsBoolean()) {
      // The receiver would discard its rows for a transfer that cannot finish.
      node.onSnapshotTransferEnded(receiverId);
      return;
    }
    if (!getThrottle().senderPermits.tryAcquire(!node.isGroupAvailable())) {
      getThrottle().senderPermits.addWaiter(new PermitWaiter(this, receiverId));
      node.onSnapshotTransferEnded(receiverId);
      return;
    }
    SnapshotSender sender =
        new SnapshotSender(shard, node, rows, onDamage, receiverId, () -> endTransfer(receiverId));
    senders.put(receiverId, sender);
    sender.sendOffer();
  }

  /** Returns whether {@code reply} has completed a transfer. */
  boolean onReply(int receiverId, SnapshotReply reply) {
    SnapshotSender sender = senders.get(receiverId);
    if (sender == null) {
      return false;
    }
    sender.onReply(reply);
    return reply.getAccepted() && sender.isComplete();
  }

  void onTick() {
    if (!senders.isEmpty()) {
      List.copyOf(senders.values()).forEach(SnapshotSender::onTick);
    }
  }

  boolean isStreaming() {
    return senders.values().stream().anyMatch(SnapshotSender::isStreaming);
  }

  /** Returns the lowest WAL position that a transfer needs. */
  long getNeededPosition() {
    long position = EntryPositions.NO_POSITION;
    for (SnapshotSender sender : senders.values()) {
      position = Math.min(position, sender.getNeededPosition());
    }
    return position;
  }

  void close() {
    isClosed = true;
    abortTransfers();
  }

  void abortTransfers() {
    List.copyOf(senders.values()).forEach(SnapshotSender::close);
  }

  private boolean canStartTransfer(int receiverId) {
    return !isClosed
        && node.getRole() == Role.LEADER
        && Memberships.isMember(node.getMembership(), receiverId)
        && !senders.containsKey(receiverId);
  }

  private void retryTransfer(int receiverId) {
    if (canStartTransfer(receiverId) && !isDamaged.getAsBoolean()) {
      startTransfer(receiverId);
    } else {
      getThrottle().senderPermits.notifyFirstWaiter();
    }
  }

  private void endTransfer(int receiverId) {
    senders.remove(receiverId);
    getThrottle().senderPermits.release();
    node.onSnapshotTransferEnded(receiverId);
  }

  private SnapshotThrottle getThrottle() {
    return shard.loop.host.snapshotThrottle;
  }
}
