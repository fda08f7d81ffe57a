package dev.tiller.queue.lease;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.LeaseHandleOrBuilder;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Principal;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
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
  private final RevocationLog revocations;
  private final LeaseSigner signer;
  private final IsolatedAttempts isolatedAttempts;

  /** By worker ID, then by first token. */
  private final Long2ObjectMap<Long2ObjectMap<KeyEntry>> leasesByWorker =
      new Long2ObjectOpenHashMap<>();

  /** The heap of the leases in memory, by queue ID. */
  private final Int2LongOpenHashMap leaseBytesByQueue = new Int2LongOpenHashMap();

  private long leasedMessageCount;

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
    revocations = new RevocationLog(runtime, metadata);
    signer = new LeaseSigner(metadata.getRow());
    isolatedAttempts = new IsolatedAttempts(runtime, keys, editor);
    runtime.addStopAction(() -> countLeasedMessages(-leasedMessageCount));
  }

  public IsolatedAttempts getIsolatedAttempts() {
    return isolatedAttempts;
  }

  /** Leases a key's first {@code messages} to a worker, and returns the signed handle. */
  public LeaseHandle grantLease(
      KeyEntry entry,
      List<StoredMessage> messages,
      @Nullable ByteString state,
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
    LeaseHandle.Builder handle =
        LeaseHandle.newBuilder()
            .setRouteKey(entry.routeKey)
            .setKey(entry.wrapKey())
            .setUnkeyed(entry.isUnkeyed())
            .setFirstToken(lease.firstToken)
            .setTokenCount(count);
    return handle.setSignature(computeSignature(handle, principal)).build();
  }

  private long computeSignature(LeaseHandleOrBuilder handle, Principal principal) {
    return signer.computeSignature(
        handle.getRouteKey(),
        handle.getKey().toByteArray(),
        handle.getUnkeyed(),
        handle.getFirstToken(),
        handle.getTokenCount(),
        principal.getName());
  }

  /** Adds the lease of a key to the index. */
  public void indexLease(KeyEntry entry) {
    Lease lease = requireNonNull(entry.getLease());
    leasesByWorker
        .computeIfAbsent(lease.workerId, unused -> new Long2ObjectOpenHashMap<>(2))
        .put(lease.firstToken, entry);
    countLeaseBytes(entry, lease, 1);
    countLeasedMessages(lease.getUncommittedCount());
    isolatedAttempts.onLeaseStarted(entry);
  }

  /** Ends a key's lease without counting an attempt. */
  public void revokeLease(KeyEntry entry) {
    Lease lease = requireNonNull(entry.getLease());
    checkState(!lease.prepared, "the lease has a prepared commit");
    revocations.recordRevocation(entry.routeKey, lease);
    countLeasedMessages(-lease.getUncommittedCount());
    removeFromIndex(lease);
    isolatedAttempts.releaseTurn(entry);
    editor.endLease(entry);
  }

  /** Returns a worker's leases that are in memory, in the order of their tokens. */
  public List<Lease> listLeases(long workerId) {
    return leasesByWorker.getOrDefault(workerId, Long2ObjectMaps.emptyMap()).values().stream()
        .map(entry -> requireNonNull(entry.getLease()))
        .sorted(Comparator.comparingLong(lease -> lease.firstToken))
        .toList();
  }

  /** Returns whether a worker holds a lease. */
  public boolean hasLeases(long workerId) {
    return leasesByWorker.containsKey(workerId);
  }

  /** Makes a grant that never reached its worker ready again, if it is still live. */
  public void revokeLostGrant(long workerId, long firstToken) {
    Long2ObjectMap<KeyEntry> leases = leasesByWorker.get(workerId);
    KeyEntry entry = leases == null ? null : leases.get(firstToken);
    if (entry != null && entry.isPrepared()) {
      requireNonNull(entry.getLease()).revocationDeferred = true;
    } else if (entry != null) {
      revokeLease(entry);
      keys.reindexKey(entry);
    }
  }

  /** Ends a key's lease as a failed attempt if its deadline has passed. */
  public void expireLeaseIfDue(KeyEntry entry) {
    Lease lease = entry.getLease();
    if (lease != null && !lease.prepared && lease.getDeadlineMs() <= metadata.getClockMs()) {
      runtime.metrics.expiredLeases.increment();
      if (lease.isAwaitingStart()) {
        revokeLease(entry);
      } else {
        // The lease's duration has already spaced the attempts, so there is no backoff.
        failAttempt(entry, Nack.Action.RETRY, IsolatedAttempts.EXPIRY_ERROR, OptionalLong.of(0));
      }
    }
  }

  /** Returns whether a queue must leave the remaining memory for leases to other queues. */
  public boolean isShareExhausted(int queueId) {
    return runtime.pinnedMemory.isShareExhausted(leaseBytesByQueue.get(queueId));
  }

  /** Deletes old revocations if that is due. */
  public void onTick() {
    revocations.trimIfDue(
        () ->
            leasesByWorker.values().stream()
                .flatMapToLong(leases -> leases.keySet().longStream())
                .min()
                .orElse(metadata.getRow().getNextToken()));
  }

  RevocationLog getRevocations() {
    return revocations;
  }

  /** Returns the refusal of a handle that this shard did not issue to the caller, or null. */
  @Nullable Failure checkHandle(Principal principal, LeaseHandle handle) {
    if (!runtime.range.contains(handle.getRouteKey())) {
      return runtime.createWrongShard();
    }
    if (handle.getKey().size() > Limits.MAX_KEY_BYTES
        || handle.getSignature() != computeSignature(handle, principal)) {
      return Failures.create(
          FailureCode.INVALID_REQUEST, "the lease was altered or belongs to another principal");
    }
    int queueId = RouteKeys.getQueueId(handle.getRouteKey());
    Failure failure = runtime.checkAccess(principal, Principal.Right.CONSUME, queueId);
    // A retry of a commit that preceded the queue's deletion still gets its original answer.
    return failure == null || failure.getCode() == FailureCode.QUEUE_NOT_FOUND ? null : failure;
  }

  /** Returns the lease that {@code handle} names, or null if it has ended or ends now. */
  @Nullable Lease findLiveLease(KeyEntry entry, LeaseHandle handle) {
    expireLeaseIfDue(entry);
    if (entry.getLease() != null
        && !entry.isPrepared()
        && runtime.catalog.isDeleted(entry.queue.queueId)) {
      revokeLease(entry);
    }
    Lease lease = entry.getLease();
    return lease != null && lease.firstToken == handle.getFirstToken() ? lease : null;
  }

  /**
   * Returns the time until the lease that {@code handle} names ends, or 0 if it is not in memory.
   */
  long getRemainingMs(KeyEntry entry, LeaseHandle handle) {
    Lease lease = entry.getLease();
    return lease != null && lease.firstToken == handle.getFirstToken()
        ? lease.getDeadlineMs() - metadata.getClockMs()
        : 0;
  }

  void commitMessages(KeyEntry entry, Lease lease, int count) {
    editor.commitMessages(entry, count);
    countLeasedMessages(-count);
    if (lease.getUncommittedCount() == 0) {
      removeFromIndex(lease);
      isolatedAttempts.releaseTurn(entry);
    }
  }

  /** Ends a lease, then parks the key or retries after {@code delayMs} or the queue's backoff. */
  void failAttempt(KeyEntry entry, Nack.Action action, String error, OptionalLong delayMs) {
    revokeLease(entry);
    // The errors of a backlog's keys can be much larger than its messages.
    editor.recordFailure(
        entry, runtime.store.isDiskReserveLow() ? "not recorded: the disk is full" : error);
    QueueSettings settings = getSettings(entry);
    int attemptCount = entry.getFailedAttempts();
    if (action == Nack.Action.DEAD_LETTER
        || action == Nack.Action.PARK
        || (settings.getMaxAttempts() > 0 && attemptCount >= settings.getMaxAttempts())) {
      editor.parkKey(entry, action == Nack.Action.PARK);
      return;
    }
    long backoffMs =
        (long) settings.getRetryBackoffMs() << Math.min(attemptCount - 1, MAX_BACKOFF_DOUBLINGS);
    editor.startBackoff(
        entry, delayMs.orElse(Math.min(backoffMs, settings.getMaxRetryBackoffMs())));
  }

  /**
   * Extends a lease and returns the time that is left. A deadline never moves backwards, so a
   * delayed renewal cannot undo a later one.
   */
  int renewLease(KeyEntry entry, Lease lease, int leaseMs) {
    QueueSettings settings = getSettings(entry);
    long nowMs = metadata.getClockMs();
    if (lease.isAwaitingStart()) {
      editor.setAwaitingStart(entry, false);
    }
    // The worker times its renewals by the grant, and does not know if lease_ms was lowered since.
    int defaultMs = Math.max(settings.getLeaseMs(), lease.getGrantedDurationMs());
    long requestedMs = nowMs + (leaseMs == 0 ? defaultMs : leaseMs);
    long deadlineMs = Math.min(requestedMs, lease.grantedAtMs + settings.getMaxHoldMs());
    if (deadlineMs > lease.getDeadlineMs()) {
      editor.setLeaseDeadline(entry, deadlineMs);
    }
    return (int) Math.max(0, lease.getDeadlineMs() - nowMs);
  }

  private QueueSettings getSettings(KeyEntry entry) {
    QueueDescriptor queue = runtime.catalog.findQueue(entry.queue.queueId);
    return queue == null ? QueueSettings.getDefaultInstance() : queue.getSettings();
  }

  private void removeFromIndex(Lease lease) {
    Long2ObjectMap<KeyEntry> leases = leasesByWorker.get(lease.workerId);
    KeyEntry entry = leases.remove(lease.firstToken);
    countLeaseBytes(entry, lease, -1);
    if (leases.isEmpty()) {
      leasesByWorker.remove(lease.workerId);
    }
  }

  /** The key's entry pays for the lease, except for the body number of each further message. */
  private void countLeaseBytes(KeyEntry entry, Lease lease, long sign) {
    long numberBytes = sign * Long.BYTES * (lease.tokenCount - 1);
    runtime.pinnedMemory.addBytes(numberBytes);
    long byteCount = sign * entry.getBaseBytes() + numberBytes;
    if (leaseBytesByQueue.addTo(entry.queue.queueId, byteCount) + byteCount == 0) {
      leaseBytesByQueue.remove(entry.queue.queueId);
    }
  }

  private void countLeasedMessages(long count) {
    leasedMessageCount += count;
    runtime.metrics.activeLeases.add(count);
  }
}
