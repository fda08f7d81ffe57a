package dev.tiller.queue.lease;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RequestHistories;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.protocol.wire.RequestHistory;
import dev.tiller.protocol.wire.RequestStamp;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.WorkerLeaseIndex;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Principal;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends leases, and indexes those in memory by worker. A method that takes a {@link
 * KeyEntry} leaves it to the caller to release, resume or reindex the key.
 */
public final class LeaseTable {
  private static final int MAX_BACKOFF_DOUBLINGS = 30;

  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final UncommittedLeaseLog revocations;
  private final LeaseSigner signer;
  private final IsolatedAttempts isolatedAttempts;

  private final WorkerLeaseIndex index = new WorkerLeaseIndex();
  private long leasedMessageCount;
  private long publishedMessageCount;

  /** Creates an empty table. */
  public LeaseTable(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      KeyEditor editor,
      GrowthLimiter growth) {
    this.runtime = runtime;
    this.growth = growth;
    this.metadata = metadata;
    this.keys = keys;
    this.editor = editor;
    revocations = new UncommittedLeaseLog(runtime, metadata);
    signer = new LeaseSigner(metadata.getRow());
    isolatedAttempts = new IsolatedAttempts(runtime, keys, editor);
    runtime.addStopAction(() -> runtime.metrics.activeLeases.add(-publishedMessageCount));
  }

  public IsolatedAttempts getIsolatedAttempts() {
    return isolatedAttempts;
  }

  /**
   * Leases a key's first {@code messages} to a worker, and returns the signed handle, which is
   * valid until the next grant or check of a handle.
   */
  public LeaseView grantLease(
      KeyEntry entry,
      List<StoredMessage> messages,
      @Nullable SharedBuffer state,
      long workerId,
      int subscriptionSequence,
      Principal principal,
      int leaseMs) {
    int count = messages.size();
    long nowMs = metadata.getClockMs();
    Lease lease =
        new Lease(
            metadata.allocateTokens(count),
            count,
            workerId,
            subscriptionSequence,
            principal.getName(),
            nowMs,
            nowMs + leaseMs);
    editor.startLease(entry, lease, messages);
    growth.recordGrant(entry, lease, messages, state);
    indexLease(entry);
    return signer.signLease(
        entry.routeKey, entry.key, entry.isUnkeyed(), lease, findTag(lease.firstToken));
  }

  /** Adds the lease of a key to the index. */
  public void indexLease(KeyEntry entry) {
    Lease lease = requireNonNull(entry.getLease());
    index.addKey(entry);
    countLeaseBytes(entry, lease, 1);
    leasedMessageCount += lease.getUncommittedCount();
    isolatedAttempts.onLeaseStarted(entry);
  }

  /** Ends a key's lease without counting an attempt. */
  public void revokeLease(KeyEntry entry) {
    Lease lease = requireNonNull(entry.getLease());
    checkState(!lease.prepared, "the lease has a prepared commit");
    revocations.recordRevocation(entry.routeKey, lease);
    leasedMessageCount -= lease.getUncommittedCount();
    removeFromIndex(entry, lease);
    editor.endLease(entry);
    keys.onLeaseRevoked(entry);
  }

  /** Returns whether a worker holds a lease. */
  public boolean hasLeases(long workerId) {
    return index.hasLeases(workerId);
  }

  /**
   * Makes the keys of a worker's live grants ready again if {@code isLost} accepts them, in as many
   * batches as that takes.
   */
  public void revokeLostGrants(long workerId, Predicate<Lease> isLost) {
    for (KeyEntry entry : index.listKeys(workerId, isLost)) {
      if (entry.isPrepared()) {
        requireNonNull(entry.getLease()).revocationDeferred = true;
      } else if (runtime.store.isBatchFull()) {
        runtime.batchGate.awaitRoom(() -> revokeLostGrants(workerId, isLost));
        return;
      } else {
        revokeLease(entry);
        keys.reindexKey(entry);
      }
    }
  }

  /** Ends a key's lease as a failed attempt if its deadline has passed. */
  public void expireLeaseIfDue(KeyEntry entry) {
    Lease lease = entry.getLease();
    if (lease != null && !lease.prepared && lease.getDeadlineMs() <= metadata.getClockMs()) {
      runtime.metrics.expiredLeases.increment();
      if (lease.isAwaitingStart()
          || lease.isCommitRefused()
          || lease.firstToken < metadata.getRow().getFirstTokenOfCluster()) {
        revokeLease(entry);
      } else if (isolatedAttempts.isLastAttemptAfterNack(entry)) {
        // Another message may have crashed the worker, so the attempt is repeated in isolation.
        revokeLease(entry);
        editor.recordError(entry, IsolatedAttempts.EXPIRY_ERROR, /* nacked= */ false);
      } else {
        // The lease's duration has already spaced the attempts, so there is no backoff.
        failAttempt(entry, Nack.Action.RETRY, null, OptionalLong.of(0));
      }
    }
  }

  /** Deletes old revocations if that is due. */
  public void onTick() {
    publishMetrics();
    // The horizon must not pass a live lease that is not yet in memory.
    if (keys.hasLoadedAllLeases()) {
      revocations.trimIfDue(() -> Math.min(index.findMinToken(), metadata.getRow().getNextToken()));
    }
  }

  /** Adds the changes since the last call to the broker's meters. */
  public void publishMetrics() {
    if (leasedMessageCount != publishedMessageCount) {
      runtime.metrics.activeLeases.add(leasedMessageCount - publishedMessageCount);
      publishedMessageCount = leasedMessageCount;
    }
  }

  UncommittedLeaseLog getRevocations() {
    return revocations;
  }

  /**
   * Returns the refusal of a handle that this shard did not issue to the caller, or null. It is
   * true only once the open batch has committed.
   */
  @Nullable Failure checkHandle(Principal principal, LeaseView handle) {
    if (!runtime.range.contains(handle.routeKey())) {
      return runtime.createWrongShard();
    }
    if (mayBeFromRetiredShard(handle)) {
      return Failures.create(
          FailureCode.OUTCOME_UNKNOWN,
          "the queue was deleted, and the outcome of fencing token %d is no longer recorded"
              .formatted(handle.firstToken()));
    }
    int tag =
        handle.key().getLength() > Limits.MAX_KEY_BYTES
            ? LeaseSigner.INVALID_TAG
            : signer.verifySignature(handle, principal.getName());
    if (tag == LeaseSigner.INVALID_TAG) {
      return Failures.create(
          FailureCode.INVALID_REQUEST, "the lease was altered or belongs to another principal");
    }
    int expectedTag = findTag(handle.firstToken());
    if (expectedTag != 0 && tag != expectedTag) {
      return metadata
          .getIssuers()
          .reportRollback("a worker has the lease with fencing token " + handle.firstToken());
    }

    int queueId = RouteKeys.getQueueId(handle.routeKey());
    Failure failure = runtime.checkAccess(principal, Principal.Right.CONSUME, queueId);
    // A retry of a commit that preceded the queue's deletion still gets its original answer.
    return failure == null || failure.getCode() == FailureCode.QUEUE_NOT_FOUND ? null : failure;
  }

  /** Returns the lease that {@code handle} names, or null if it has ended or ends now. */
  @Nullable Lease findLiveLease(KeyEntry entry, LeaseView handle) {
    expireLeaseIfDue(entry);
    if (entry.getLease() != null
        && !entry.isPrepared()
        && runtime.catalog.isDeleted(entry.queue.queueId)) {
      revokeLease(entry);
    }
    Lease lease = entry.getLease();
    return lease != null && lease.firstToken == handle.firstToken() ? lease : null;
  }

  /**
   * Returns the time until the lease that {@code handle} names ends, or 0 if it is not in memory.
   */
  long getRemainingMs(KeyEntry entry, LeaseView handle) {
    Lease lease = entry.getLease();
    return lease != null && lease.firstToken == handle.firstToken()
        ? lease.getDeadlineMs() - metadata.getClockMs()
        : 0;
  }

  /** The message's handler has succeeded, so an expiry after this refusal counts no attempt. */
  void recordRefusedCommit(KeyEntry entry) {
    editor.markCommitRefused(entry);
  }

  void commitMessages(KeyEntry entry, Lease lease, int count) {
    editor.commitMessages(entry, count);
    leasedMessageCount -= count;
    if (lease.getUncommittedCount() == 0) {
      removeFromIndex(entry, lease);
    }
  }

  /** Ends a lease without counting an attempt, and keeps the key waiting for {@code delayMs}. */
  void deferMessage(KeyEntry entry, long delayMs) {
    revokeLease(entry);
    editor.startBackoff(entry, delayMs);
    runtime.metrics.deferredMessages.increment();
  }

  /**
   * Ends a lease, then parks the key or retries after {@code delayMs} or the queue's backoff.
   *
   * @param error that of a nack, or null for an expiry
   */
  void failAttempt(
      KeyEntry entry, Nack.Action action, @Nullable String error, OptionalLong delayMs) {
    revokeLease(entry);
    if (error == null) {
      editor.recordFailure(entry, IsolatedAttempts.EXPIRY_ERROR, /* nacked= */ false);
    } else {
      // The errors of a backlog's keys can be much larger than its messages.
      String text = runtime.store.isDiskReserveLow() ? "not recorded: the disk is full" : error;
      editor.recordFailure(entry, text, /* nacked= */ true);
    }
    QueueSettings settings = getSettings(entry);
    int attemptCount = entry.getFailedAttempts();
    if (action == Nack.Action.DEAD_LETTER
        || action == Nack.Action.PARK
        || (settings.getMaxAttempts() > 0 && attemptCount >= settings.getMaxAttempts())) {
      boolean awaitsMove =
          action == Nack.Action.RETRY
              && settings.getDeadLetterQueueId() != 0
              && runtime.catalog.hasFeatureLevel(FeatureLevel.V5);
      editor.parkKey(entry, action == Nack.Action.PARK, awaitsMove);
      return;
    }
    long backoffMs =
        (long) settings.getRetryBackoffMs() << Math.min(attemptCount - 1, MAX_BACKOFF_DOUBLINGS);
    editor.startBackoff(
        entry, delayMs.orElse(Math.min(backoffMs, settings.getMaxRetryBackoffMs())));
  }

  /**
   * Extends a lease and returns the time that is left. Without {@code mayShorten}, a deadline never
   * moves backwards, so a delayed renewal cannot undo a later one. With it, the deadline becomes
   * exactly the requested one or stays as it is, because the caller reports any other as a refusal.
   */
  int renewLease(KeyEntry entry, Lease lease, int leaseMs, boolean mayShorten) {
    QueueSettings settings = getSettings(entry);
    long nowMs = metadata.getClockMs();
    if (lease.isAwaitingStart()) {
      editor.setAwaitingStart(entry, false);
    }
    // The worker times its renewals by the grant, and does not know if lease_ms was lowered since.
    int defaultMs = Math.max(settings.getLeaseMs(), lease.getGrantedDurationMs());
    long requestedMs = nowMs + (leaseMs == 0 ? defaultMs : leaseMs);
    long maxDeadlineMs =
        Math.max(lease.getDeadlineMs(), lease.grantedAtMs + settings.getMaxHoldMs());
    long deadlineMs = Math.min(requestedMs, maxDeadlineMs);
    if (mayShorten ? deadlineMs == requestedMs : deadlineMs > lease.getDeadlineMs()) {
      editor.setLeaseDeadline(entry, deadlineMs);
    }
    return (int) Math.max(0, lease.getDeadlineMs() - nowMs);
  }

  /**
   * Records an SQS change to a timeout of {@code leaseMs}, or returns the refusal of a late one.
   */
  @Nullable Failure admitVisibilityChange(
      KeyEntry entry, Lease lease, RequestStamp stamp, int leaseMs) {
    if (!runtime.catalog.hasFeatureLevel(FeatureLevel.V5)) {
      return null;
    }
    RequestHistory changes = lease.getVisibilityChanges();
    boolean shortens = metadata.getClockMs() + leaseMs < lease.getDeadlineMs();
    Failure failure =
        RequestHistories.checkLeaseStamp(changes, stamp, shortens, runtime.loop.getWallClockMs());
    if (failure == null) {
      editor.setVisibilityChanges(entry, RequestHistories.addLeaseStamp(changes, stamp));
    }
    return failure;
  }

  /** This shard may share the secret of such a handle's shard, but knows none of its leaders. */
  private boolean mayBeFromRetiredShard(LeaseView handle) {
    ShardRow.Builder row = metadata.getRow();
    return ShardMetadata.mayBeAbsorbed(row, handle.routeKey())
        && handle.firstToken() < row.getMerges().getEndToken()
        && runtime.catalog.isDeleted(RouteKeys.getQueueId(handle.routeKey()));
  }

  private int findTag(long token) {
    return LeaseSigner.toTag(metadata.getIssuers().findTokenIssuerId(token));
  }

  private QueueSettings getSettings(KeyEntry entry) {
    QueueDescriptor queue = runtime.catalog.findQueue(entry.queue.queueId);
    return queue == null ? QueueSettings.getDefaultInstance() : queue.getSettings();
  }

  private void removeFromIndex(KeyEntry entry, Lease lease) {
    index.removeLease(lease);
    countLeaseBytes(entry, lease, -1);
    isolatedAttempts.releaseTurn(entry);
  }

  /** The key's entry pays for the lease, except for the body number of each further message. */
  private void countLeaseBytes(KeyEntry entry, Lease lease, long sign) {
    long numberBytes = sign * Long.BYTES * (lease.tokenCount - 1);
    runtime.pinnedMemory.addBytes(numberBytes);
    entry.queue.leaseCount += sign;
    if (sign > 0) {
      entry.queue.leaseDuration.onLeaseStarted(entry.queue.leaseCount, runtime.loop);
    } else {
      entry.queue.leaseDuration.onLeaseEnded(entry.queue.leaseCount, runtime.loop);
    }
    entry.queue.leaseBytes += sign * entry.getBaseBytes() + numberBytes;
  }
}
