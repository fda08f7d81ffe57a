package dev.tiller.replication;

import dev.tiller.raft.Role;
import dev.tiller.replication.format.SnapshotReply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The snapshot transfers from one replica, at most one per receiver. Owned by the shard's loop. */
final class SnapshotSenders {
  private final Replica replica;
  private final Map<Integer, SnapshotSender> senders = new TreeMap<>();

  SnapshotSenders(Replica replica) {
    this.replica = replica;
  }

  /** Starts a transfer if the broker's limit allows. Otherwise the node asks again after a tick. */
  void startTransfer(int receiverId) {
    if (senders.containsKey(receiverId)) {
      return;
    }
    if (replica.node.getRole() != Role.LEADER
        || !getThrottle().senderPermits.tryAcquire(!replica.node.isGroupAvailable())) {
      replica.node.onSnapshotTransferEnded(receiverId);
      return;
    }
    SnapshotSender sender = new SnapshotSender(replica, receiverId, () -> endTransfer(receiverId));
    senders.put(receiverId, sender);
    sender.sendOffer();
  }

  void onReply(int receiverId, SnapshotReply reply) {
    SnapshotSender sender = senders.get(receiverId);
    if (sender != null) {
      sender.onReply(reply);
    }
  }

  void onTick() {
    if (!senders.isEmpty()) {
      List.copyOf(senders.values()).forEach(SnapshotSender::onTick);
    }
  }

  void cancelTransfers() {
    List.copyOf(senders.values()).forEach(SnapshotSender::close);
  }

  private void endTransfer(int receiverId) {
    senders.remove(receiverId);
    getThrottle().senderPermits.release();
    replica.node.onSnapshotTransferEnded(receiverId);
  }

  private SnapshotThrottle getThrottle() {
    return replica.shard.loop.host.snapshotThrottle;
  }
}
