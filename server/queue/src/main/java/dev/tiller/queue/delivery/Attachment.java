package dev.tiller.queue.delivery;

/**
 * Joins a subscription to one of its queues. It is either available to the queue, which uses it for
 * its next ready key, or waits in the subscription for credit. Each side moves it to the other when
 * it finds it useless, so no event costs time in proportion to the queues or the workers.
 */
final class Attachment {
  final Subscription subscription;
  final QueueSubscribers subscribers;
  private boolean assigned = true;

  Attachment(Subscription subscription, QueueSubscribers subscribers) {
    this.subscription = subscription;
    this.subscribers = subscribers;
  }

  /** Returns whether the worker serves this shard of the queue. See {@link WorkerAssignment}. */
  boolean isAssigned() {
    return assigned;
  }

  void setAssigned(boolean newAssigned) {
    if (assigned != newAssigned) {
      assigned = newAssigned;
      subscription.unassignedQueueCount += assigned ? -1 : 1;
    }
  }

  boolean hasReadyKeys() {
    return subscribers.queue.getReadyKeyCount() > 0;
  }

  void awaitCredit() {
    subscribers.availableAttachments.remove(this);
    subscription.waitingAttachments.add(this);
    subscribers.hintCandidates.add(this);
  }

  void awaitKeys() {
    subscription.waitingAttachments.remove(this);
    subscribers.availableAttachments.add(this);
  }
}
