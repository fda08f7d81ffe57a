package dev.tiller.controller.service;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RequestDate;

/**
 * Keeps late copies of SQS requests from having an effect. Their callers cannot repeat a request
 * with a ticket, so this depends on clocks. A {@code dateMs} of 0 is a request with a ticket.
 */
final class RequestDates {
  private RequestDates() {}

  /**
   * Returns the time to record for a change. The caller's own clock orders its later requests even
   * if it is slow, and the controller's keeps a fast one from excluding other callers.
   */
  static long getChangeTimeMs(long dateMs, long nowMs) {
    return dateMs == 0 ? nowMs : Math.min(dateMs, nowMs);
  }

  /** Returns the time of the queue's creation or last change. */
  static long getChangedAtMs(QueueRecord queue) {
    return queue.getChangedAtMs() == 0 ? queue.getCreatedAtMs() : queue.getChangedAtMs();
  }

  static void checkChange(QueueRecord queue, long dateMs, long nowMs) {
    if (dateMs != 0) {
      RefusalException.throwIfPresent(
          RequestDate.checkNotBefore(
              dateMs, getChangedAtMs(queue), nowMs, queue.getQueue().getName()));
    }
  }

  /** Returns {@link QueueRecord#getMinSendDateMs} of a queue that is created now. */
  static long computeMinSendDateMs(ClusterMetadata metadata, String name, long nowMs) {
    for (MetadataRecord tombstone : metadata.getTombstones().descendingMap().values()) {
      QueueRecord queue = tombstone.getQueue();
      if (queue.getQueue().getName().equals(name)) {
        // A date has whole seconds, and that of the creation must be accepted.
        return Math.min(queue.getChangedAtMs() + 1000, nowMs);
      }
    }
    return 0;
  }

  /** Refuses a name that a late deletion or purge of its previous queue could still reach. */
  static void checkCreation(ClusterMetadata metadata, String name, long dateMs, long nowMs) {
    if (dateMs == 0) {
      return;
    }
    for (MetadataRecord tombstone : metadata.getTombstones().values()) {
      QueueRecord queue = tombstone.getQueue();
      if (queue.getQueue().getName().equals(name)
          && nowMs - queue.getChangedAtMs() < Limits.MAX_REQUEST_AGE_MS) {
        throw new RefusalException(
            RequestDate.createConflict(
                "queue \"%s\" was deleted less than %d s ago"
                    .formatted(name, Limits.MAX_REQUEST_AGE_MS / 1000)));
      }
    }
  }
}
