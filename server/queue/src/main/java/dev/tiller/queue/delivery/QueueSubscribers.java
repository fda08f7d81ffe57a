package dev.tiller.queue.delivery;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.queue.ordering.QueueState;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/** The subscriptions of one queue. */
final class QueueSubscribers {
  final QueueState queue;

  /** Served in rotation. Their subscriptions may have run out of credit since. */
  final ReferenceLinkedOpenHashSet<Attachment> availableAttachments =
      new ReferenceLinkedOpenHashSet<>(1);

  /** Those that have run out of credit since they were last considered for a hint. */
  final ReferenceLinkedOpenHashSet<Attachment> hintCandidates = new ReferenceLinkedOpenHashSet<>(1);

  /** The workers that are assigned to other shards of the queue. Some may have closed since. */
  final List<Subscription> unassignedSubscriptions = new ArrayList<>();

  /** The one among them that is next considered for a hint. */
  int nextUnassignedIndex;

  int subscriptionCount;

  /** The subscriptions that accept timers. */
  int timerSubscriptionCount;

  /** The grants that have started. */
  long grantCount;

  /** The size of the next round of hints, or 0 if none is scheduled. */
  int nextHintCount;

  /** The messages of the grants that are waiting for reads. */
  int loadingMessageCount;

  boolean active;

  /** Whether the queue is a waiter of its delivery flow. */
  boolean awaitingTurn;

  /** Whether the {@link GrantProbe} has this queue. */
  boolean tracked;

  /** The first sample or delayed grant since which the queue has always had a ready key. */
  long backlogStartMs = WaitSampler.NOT_WAITING;

  QueueSubscribers(QueueState queue) {
    this.queue = queue;
  }
}
