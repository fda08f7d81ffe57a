package dev.tiller.client.internal.producer;

import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.QueueDirectory;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.transport.IntrusiveList;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code send}. It is <em>reported</em> when its future completes and <em>resolved</em>
 * when the client has stopped sending it. A send that times out in a batch is reported first and
 * resolved later, because its sequence must be filled before any successor is stored. Owned by the
 * loop once it is queued there.
 */
final class PendingSend extends IntrusiveList.Node<PendingSend> {
  /** The value of {@link #suppliedSequence} if the session assigns the sequence. */
  static final long NO_SEQUENCE = 0;

  final CompletableFuture<SendReceipt> future;
  final StagedMessage staged;
  final long suppliedSequence;
  final SendBuffer.Allocation allocation;

  /** The position among the producer's sends. One that is not tracked follows all the others. */
  long ordinal = Long.MAX_VALUE;

  /** The position among the sends that reached a session, whose order it gives. */
  long routingOrdinal;

  long deadlineMs;
  boolean reported;
  @Nullable TillerException reportedFailure;
  QueueDirectory.@Nullable Lookup lookup;

  /** Why the feature level that the message needs could not be confirmed. */
  @Nullable TillerException levelRefusal;

  /**
   * The controller resolved the queue's name after the call, so {@code QUEUE_NOT_FOUND} is true.
   */
  boolean queueVerified;

  /** The message with its route key, once the send has a session. */
  MessageView message;

  @Nullable SendSession session;

  /** The send has a sequence in a batch, so it may be or become stored. */
  boolean batched;

  /** An attempt got no response, so it will never get another queue ID. */
  boolean unanswered;

  /**
   * Its batch was refused, perhaps for another queue's message. It now shares only with its own.
   */
  boolean isolated;

  /** Present from the call until the send is stored or can no longer be, if its key is tracked. */
  TopicOrder.@Nullable Key orderKey;

  /** See {@link TopicOrder}. */
  boolean pinned;

  /** It is resolved as unknown, but may be stored until its session has been deleted. */
  boolean abandoned;

  PendingSend(
      StagedMessage staged,
      long suppliedSequence,
      SendBuffer.Allocation allocation,
      CompletableFuture<SendReceipt> future) {
    this.future = future;
    this.staged = staged;
    message = staged.content();
    this.suppliedSequence = suppliedSequence;
    this.allocation = allocation;
  }

  int getQueueId() {
    return RouteKeys.getQueueId(message.routeKey());
  }

  /**
   * Sets the route key. A missing queue's sends get batches of their own, which the shard refuses
   * unless they are duplicates.
   */
  void setQueueId(int queueId, RandomGenerator random) {
    message = staged.toOutgoingMessage(queueId, random);
    if (queueId == RouteKeys.MISSING_QUEUE_ID) {
      isolated = true;
      queueVerified = true;
    }
  }

  /**
   * Returns whether it may still reach the queue of a later send that has its destination's name
   * and {@code queueId}. An earlier topic of that name may lead to the same queues.
   */
  boolean mayReachQueue(int queueId) {
    return !unanswered
        || Topics.isTopic(staged.queue())
        || RouteKeys.toQueueNumber(getQueueId()) >= RouteKeys.toQueueNumber(queueId);
  }

  /** Returns whether the send must wait for earlier ones of its key that take other sessions. */
  boolean isBlockedByKey() {
    return pinned && orderKey != null && orderKey.hasUnpinnedSends();
  }

  /** Lets the later sends of its key proceed, unless this resolved one may still be stored. */
  void releaseKey() {
    if (orderKey != null && !abandoned) {
      orderKey.removeSend(this);
      orderKey = null;
    }
  }

  boolean hasSameDestination(PendingSend other) {
    return staged.queue().equals(other.staged.queue());
  }

  boolean hasSuppliedSequence() {
    return suppliedSequence != NO_SEQUENCE;
  }
}
