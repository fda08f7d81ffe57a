package dev.tiller.queue.ordering;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.wire.RequestHistory;
import dev.tiller.queue.rows.LeaseRow;
import org.jspecify.annotations.Nullable;

/** A live grant of a run of one key's first messages. Times are on the shard clock. */
public final class Lease {
  public final long firstToken;
  public final int tokenCount;
  public final long workerId;
  public final int subscriptionSequence;
  public final String principalName;
  public final long grantedAtMs;
  int committedCount;
  long deadlineMs;
  boolean stateChanged;
  boolean awaitingStart;
  boolean commitRefused;
  private int grantedDurationMs;
  @Nullable RequestHistory visibilityChanges;

  // The neighbours in the worker's list, which {@link WorkerLeaseIndex} maintains.
  @Nullable KeyEntry previousOfWorker;
  @Nullable KeyEntry nextOfWorker;

  /** Lets a commit delete body rows without a read. Null if the key has none. */
  long @Nullable [] bodyNumbers;

  /**
   * The stored size of each message. Null unless this leader granted it on a full disk or under a
   * quota.
   */
  public int @Nullable [] messageBytes;

  /** The stored size of the key's state. 0 if {@link #messageBytes} is null. */
  public int stateBytes;

  /** A commit is prepared and undecided, so nothing may end the lease. */
  public boolean prepared;

  /** The worker has reconnected without the lease, which ends after the decision. */
  public boolean revocationDeferred;

  /** Creates a lease with no committed message. */
  public Lease(
      long firstToken,
      int tokenCount,
      long workerId,
      int subscriptionSequence,
      String principalName,
      long grantedAtMs,
      long deadlineMs) {
    this.firstToken = firstToken;
    this.tokenCount = tokenCount;
    this.workerId = workerId;
    this.subscriptionSequence = subscriptionSequence;
    this.principalName = principalName;
    this.grantedAtMs = grantedAtMs;
    this.deadlineMs = deadlineMs;
    grantedDurationMs = (int) (deadlineMs - grantedAtMs);
  }

  Lease(LeaseRow row) {
    this(
        row.getFirstToken(),
        row.getTokenCount(),
        row.getWorkerId(),
        row.getSubscriptionSequence(),
        row.getPrincipalName().intern(),
        row.getGrantedAtMs(),
        row.getDeadlineMs());
    committedCount = row.getCommittedCount();
    stateChanged = committedCount > 0 && !row.getStateUnchanged();
    awaitingStart = row.getAwaitingStart();
    commitRefused = row.getCommitRefused();
    visibilityChanges = row.hasVisibilityChanges() ? row.getVisibilityChanges() : null;
    if (row.getGrantedDurationMs() != 0) {
      grantedDurationMs = row.getGrantedDurationMs();
    }
    bodyNumbers = row.getBodyNumbersCount() == 0 ? null : Longs.toArray(row.getBodyNumbersList());
  }

  public int getCommittedCount() {
    return committedCount;
  }

  /** Returns the number of messages that are still leased. */
  public int getUncommittedCount() {
    return tokenCount - committedCount;
  }

  public long getDeadlineMs() {
    return deadlineMs;
  }

  /** Returns the last changes of the deadline through the SQS API. */
  public RequestHistory getVisibilityChanges() {
    return visibilityChanges == null ? RequestHistory.getDefaultInstance() : visibilityChanges;
  }

  public int getGrantedDurationMs() {
    return grantedDurationMs;
  }

  /** Returns whether a commit of the run may have replaced the state that the grant carried. */
  public boolean isStateChanged() {
    return stateChanged;
  }

  /** Returns whether the shard has refused the commit of the next message for lack of space. */
  public boolean isCommitRefused() {
    return commitRefused;
  }

  /** Returns whether the worker starts the handler only after a renewal, and has made none. */
  public boolean isAwaitingStart() {
    return awaitingStart;
  }
}
