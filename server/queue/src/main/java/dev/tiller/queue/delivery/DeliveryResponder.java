package dev.tiller.queue.delivery;

import com.google.common.collect.Iterables;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.packed.EncodedGrants;
import dev.tiller.protocol.packed.GrantWriter;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Sends each subscription its grants, once they are durable, and its backlog. */
final class DeliveryResponder {
  /** The backlog is extrapolated from this many queues, so that its cost is constant. */
  private static final int BACKLOG_SAMPLE_SIZE = 8;

  private final ShardRuntime runtime;
  private final LeaseTable leases;
  private final List<Subscription> dueSubscriptions = new ArrayList<>();
  private final ArrayDeque<EncodedGrants> uncommittedGrants = new ArrayDeque<>(0);

  /** Those without a first response, and those that have credit and were told of a backlog. */
  private final Set<Subscription> watchedSubscriptions = new LinkedHashSet<>();

  DeliveryResponder(ShardRuntime runtime, LeaseTable leases) {
    this.runtime = runtime;
    this.leases = leases;
    runtime.addStopAction(this::releaseGrants);
  }

  /** Sends the first response once the backlog is known, or a later one once it has ended. */
  void watchSubscription(Subscription subscription) {
    watchedSubscriptions.add(subscription);
  }

  /**
   * Returns the writer for one grant of the next response, which releases {@code heapBytes} of
   * delivery memory.
   */
  GrantWriter addGrant(Subscription subscription, long heapBytes) {
    if (subscription.grantBytes >= runtime.sizes.pageBytes()) {
      sendDeliveries(subscription, SubscriptionStatus.NO_RECALL);
    }
    subscription.grantBytes += heapBytes;
    requestResponse(subscription);
    return subscription.grants;
  }

  void requestResponse(Subscription subscription) {
    if (!subscription.responseDue) {
      subscription.responseDue = true;
      dueSubscriptions.add(subscription);
    }
  }

  void sendDueResponses() {
    for (Subscription subscription : watchedSubscriptions) {
      if (subscription.answered ? countBacklog(subscription) == 0 : !isLoading(subscription)) {
        requestResponse(subscription);
      }
    }
    for (Subscription subscription : dueSubscriptions) {
      if (subscription.responseDue) {
        sendDeliveries(subscription, SubscriptionStatus.NO_RECALL);
      }
    }
    dueSubscriptions.clear();
  }

  /** Sends the subscription's pending grants and its {@link SubscriptionStatus}. */
  void sendDeliveries(Subscription subscription, int recalledCredit) {
    int returnedCredit = recalledCredit;
    int backlog = countBacklog(subscription);
    if (subscription.isStandby()) {

      backlog = computeStandbyShare(subscription, backlog);
      if (backlog == 0 && subscription.credit > 0) {
        returnedCredit = Math.max(0, recalledCredit) + subscription.credit;
        subscription.credit = 0;
      }
    }
    if (backlog > 0 && subscription.credit + subscription.reservedCredit > 0) {
      watchedSubscriptions.add(subscription);
    } else {
      watchedSubscriptions.remove(subscription);
    }
    SubscriptionStatus status =
        new SubscriptionStatus(
            returnedCredit,
            backlog,
            backlog > 0 ? estimateBacklogAgeMs(subscription) : 0,
            subscription.isStandby());
    // The first response may say that the queues are empty, which only a leader knows.
    boolean needsCommit = !subscription.answered || !subscription.grants.isEmpty();
    subscription.hinted = backlog > 0;
    subscription.answered = true;
    subscription.responseDue = false;
    if (needsCommit || subscription.uncommittedResponseCount > 0) {
      sendGrantsAfterCommit(subscription, status);
    } else {
      subscription.call.sendDeliveries(status, EncodedGrants.EMPTY);
    }
  }

  /** Ends the stream after its pending grants. */
  void sendFinalResponse(Subscription subscription, Response.Builder response) {
    if (!subscription.grants.isEmpty()) {
      sendDeliveries(subscription, SubscriptionStatus.NO_RECALL);
    }
    subscription.responseDue = false;
    watchedSubscriptions.remove(subscription);
    if (response.hasFailure() || subscription.uncommittedResponseCount > 0) {
      runtime.respondAfterCommit(subscription.call, response);
    } else {
      subscription.call.respond(response);
    }
  }

  private void sendGrantsAfterCommit(Subscription subscription, SubscriptionStatus status) {
    EncodedGrants grants = subscription.grants.finish();
    long grantBytes = subscription.grantBytes;
    subscription.grantBytes = 0;
    subscription.uncommittedResponseCount++;
    uncommittedGrants.add(grants);
    runtime.store.afterCommit(
        () -> {
          uncommittedGrants.removeFirstOccurrence(grants);
          subscription.uncommittedResponseCount--;
          runtime.deliveryMemory.releaseBytes(grantBytes);
          if (subscription.disconnected) {
            revokeGrants(subscription, grants);
          } else {
            subscription.call.sendDeliveries(status, grants);
          }
          grants.release();
        });
  }

  private void releaseGrants() {
    dueSubscriptions.forEach(subscription -> subscription.grants.finish().release());
    uncommittedGrants.forEach(EncodedGrants::release);
  }

  private void revokeGrants(Subscription subscription, EncodedGrants grants) {
    LongSet tokens = new LongOpenHashSet();
    grants.forEachLease(lease -> tokens.add(lease.firstToken()));
    leases.revokeLostGrants(subscription.workerId, lease -> tokens.contains(lease.firstToken));
  }

  private static boolean isLoading(Subscription subscription) {
    QueueState queue = subscription.credit > 0 ? subscription.findUnsettledQueue() : null;
    return subscription.reservedCredit > 0 || (queue != null && queue.getReadyKeyCount() == 0);
  }

  /**
   * If every standby answered the whole backlog, their own shards would lose all credit. The share
   * doubles with each response, in case few of them answer.
   */
  private static int computeStandbyShare(Subscription subscription, int backlog) {
    int workerCount = subscription.attachments.get(0).subscribers.subscriptionCount;
    return Math.min(
        backlog, Math.max(1 + backlog / workerCount, 2 * subscription.grants.getGrantCount()));
  }

  private long estimateBacklogAgeMs(Subscription subscription) {
    long nowMs = runtime.loop.getWallClockMs();
    long oldestMs = nowMs;
    for (Attachment attachment :
        Iterables.limit(subscription.waitingAttachments, BACKLOG_SAMPLE_SIZE)) {
      oldestMs = Math.min(oldestMs, attachment.subscribers.queue.getOldestStoredAtMs());
    }
    return nowMs - oldestMs;
  }

  private static int countBacklog(Subscription subscription) {
    long keyCount = 0;
    int queueCount = 0;
    Iterator<Attachment> attachments = subscription.waitingAttachments.iterator();
    while (attachments.hasNext() && queueCount < BACKLOG_SAMPLE_SIZE) {
      Attachment attachment = attachments.next();
      if (attachment.hasReadyKeys()) {
        keyCount += attachment.subscribers.queue.estimateAvailableKeyCount();
        queueCount++;
      } else {
        attachments.remove();
        attachment.subscribers.availableAttachments.add(attachment);
      }
    }
    if (queueCount > 0) {
      long estimate = keyCount * subscription.waitingAttachments.size() / queueCount;
      return (int) Math.min(Limits.MAX_CREDIT, estimate);
    }
    boolean expectsGrant =
        (subscription.reservedCredit > 0 && subscription.grants.isEmpty())
            || (subscription.credit > 0 && subscription.findUnsettledQueue() != null);
    return expectsGrant ? 1 : 0;
  }
}
