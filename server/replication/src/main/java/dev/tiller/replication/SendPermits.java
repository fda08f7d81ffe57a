package dev.tiller.replication;

import dev.tiller.transport.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes one loop's leaders wait for a full {@link PeerSendQueue}, and then permits one request of
 * each in round-robin order. A dropped request would instead make the follower reject all that
 * follow it. Owned by that loop.
 */
final class SendPermits {
  private static final int POLL_INTERVAL_MS = 1;

  /** A replica that may have entries for a peer. */
  interface Sender {
    /** Called on {@code permitLoop}. The first request for a permit during this call succeeds. */
    void onPermitAvailable(EventLoop permitLoop, int receiverId);
  }

  private final EventLoop loop;
  private final int requestBytes;
  private final PeerSendQueue sendQueue;

  /** Has no empty sets. */
  private final Int2ObjectLinkedOpenHashMap<ReferenceLinkedOpenHashSet<Sender>> sendersByPeer =
      new Int2ObjectLinkedOpenHashMap<>();

  private @Nullable Sender permittedSender;
  private boolean isPollScheduled;

  SendPermits(EventLoop loop, PeerSendQueue sendQueue, int requestBytes) {
    this.requestBytes = requestBytes;
    this.loop = loop;
    this.sendQueue = sendQueue;
  }

  /**
   * Returns whether {@code sender} may send one request now, and otherwise notifies it later. A
   * renewal precedes the waiting senders.
   */
  boolean requestPermit(int receiverId, Sender sender, boolean isRenewal) {
    if (sender == permittedSender) {
      permittedSender = null;
      return true;
    }
    if (isRenewal
        ? sendQueue.canRenewPermit(receiverId)
        : !sendersByPeer.containsKey(receiverId) && !sendQueue.isFull(receiverId)) {
      return true;
    }
    sendersByPeer.computeIfAbsent(receiverId, id -> new ReferenceLinkedOpenHashSet<>()).add(sender);
    schedulePoll();
    return false;
  }

  private void schedulePoll() {
    if (!isPollScheduled && !sendersByPeer.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(POLL_INTERVAL_MS, this::pollQueues);
    }
  }

  private void pollQueues() {
    isPollScheduled = false;
    for (int receiverId : sendersByPeer.keySet().toIntArray()) {
      grantPermits(receiverId);
    }
    schedulePoll();
  }

  /** Counts each permit as a whole request, because a WAL read fills the queue only later. */
  private void grantPermits(int receiverId) {
    for (long freeBytes = sendQueue.getFreeBytes(receiverId);
        freeBytes > 0 && sendersByPeer.containsKey(receiverId);
        freeBytes = Math.min(freeBytes - requestBytes, sendQueue.getFreeBytes(receiverId))) {
      ReferenceLinkedOpenHashSet<Sender> senders = sendersByPeer.get(receiverId);
      Sender sender = senders.removeFirst();
      if (senders.isEmpty()) {
        sendersByPeer.remove(receiverId);
      }
      permittedSender = sender;
      sender.onPermitAvailable(loop, receiverId);
      permittedSender = null;
    }
  }
}
