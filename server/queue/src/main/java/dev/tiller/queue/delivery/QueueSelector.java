package dev.tiller.queue.delivery;

import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects the queue for a subscription's next grant, in constant time. Queues are served round
 * robin, but the oldest backlog gets an extra turn before each queue that is much younger.
 *
 * <p>With round robin alone, a lagging worker's whole backlog collects in its busiest queue. Those
 * messages wait many times the worker's lag, and keep their WAL segments from being reused. Oldest
 * first alone would make a quiet queue wait for another queue's whole backlog.
 */
final class QueueSelector {
  /** A backlog is much older than another if it exceeds that age by an eighth and this. */
  private static final int AGE_MARGIN_MS = 500;

  private static final int AGE_MARGIN_DIVISOR = 8;

  private final ReferenceLinkedOpenHashSet<Attachment> waitingAttachments;

  /** The oldest backlog that the rotation has passed. It may have stopped waiting since. */
  private @Nullable Attachment oldestAttachment;

  private boolean wasExtraTurn;

  QueueSelector(ReferenceLinkedOpenHashSet<Attachment> waitingAttachments) {
    this.waitingAttachments = waitingAttachments;
  }

  /** Returns one of the waiting attachments, which must not be empty, and counts its turn. */
  Attachment selectNext(long nowMs) {
    Attachment next = waitingAttachments.first();
    Attachment oldest = oldestAttachment;
    long nextAgeMs = getAgeMs(next, nowMs);
    long oldestAgeMs =
        oldest != null && waitingAttachments.contains(oldest) ? getAgeMs(oldest, nowMs) : 0;
    wasExtraTurn =
        !wasExtraTurn && oldestAgeMs > nextAgeMs + nextAgeMs / AGE_MARGIN_DIVISOR + AGE_MARGIN_MS;
    if (wasExtraTurn && oldest != null) {
      return oldest;
    }
    if (nextAgeMs >= oldestAgeMs) {
      oldestAttachment = next;
    }
    waitingAttachments.addAndMoveToLast(next);
    return next;
  }

  private static long getAgeMs(Attachment attachment, long nowMs) {
    return attachment.hasReadyKeys()
        ? Math.max(0, nowMs - attachment.subscribers.queue.getOldestStoredAtMs())
        : 0;
  }
}
