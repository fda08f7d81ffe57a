package dev.tiller.queue.lease;

import dev.tiller.protocol.wire.AcquireIsolationLock;
import dev.tiller.protocol.wire.IsolationClaim;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Catalog;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Separates the last attempts of messages whose leases expired, because one of them may have
 * crashed the worker that held them all. A subscribed worker that confirms isolation separates them
 * itself. Other consumers may be threads of one process, so such a lease needs the turn: the {@link
 * IsolationLocks} of its queue and its caller. One key per queue and shard competes for them.
 */
public final class IsolatedAttempts {
  /** The last error of a key whose lease has expired. It is part of the stored format. */
  static final String EXPIRY_ERROR = "lease expired";

  /** Limits both a request for a lock, and the time for which acquired locks stay unused. */
  static final int LOCK_TIMEOUT_MS = 2000;

  /** A request that times out occupies a consumer's credit, so it is seldom repeated. */
  private static final int FAILURE_BACKOFF_MS = 4 * LOCK_TIMEOUT_MS;

  /** The time in which as many keys return from their backoff as the waiting list holds. */
  private static final int REFILL_TIME_MS = 1024;

  private static final class Claim {
    final KeyEntry entry;
    final String caller;
    final long claimId;
    boolean acquired;
    long acquiredAtMs;

    /** The key stays suspended for {@link #takeClaimedKey}. */
    boolean keyReserved;

    Claim(KeyEntry entry, String caller, long claimId) {
      this.entry = entry;
      this.caller = caller;
      this.claimId = claimId;
    }

    /** A key that was resumed may have been evicted and loaded as another entry. */
    boolean isForKey(KeyEntry other) {
      return entry.getRowKey().equals(other.getRowKey());
    }
  }

  private static final class Turn {
    final ArrayDeque<KeyEntry> waitingKeys = new ArrayDeque<>(1);
    @Nullable KeyEntry holder;
    @Nullable Claim claim;
    long retryAtMs = Long.MIN_VALUE;

    /** When the backoff of the last key that found the waiting list full ends. */
    long lastReturnMs = Long.MIN_VALUE;

    boolean isFree(long nowMs) {
      return holder == null && claim == null && nowMs >= retryAtMs;
    }
  }

  private final ShardRuntime runtime;
  private final Catalog catalog;
  private final int maxWaitingKeys;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final CoalescingTimer timer;
  private final long retryIntervalMs;
  private final Map<QueueState, Turn> turns = new LinkedHashMap<>();

  IsolatedAttempts(ShardRuntime runtime, KeyTable keys, KeyEditor editor) {
    this.runtime = runtime;
    catalog = runtime.catalog;
    maxWaitingKeys = runtime.sizes.pageRows();
    retryIntervalMs = runtime.timing.tickMs();
    this.keys = keys;
    this.editor = editor;
    timer = runtime.createTimer(this::onTimer);
  }

  /** Returns whether the key's first message has one attempt left after an expiry. */
  public boolean isIsolated(KeyEntry entry) {
    return hasLastRetry(entry) && !entry.isNacked() && entry.getLastError().equals(EXPIRY_ERROR);
  }

  /** Returns whether the key's first message has one attempt left after a nack. */
  boolean isLastAttemptAfterNack(KeyEntry entry) {
    return hasLastRetry(entry) && !isIsolated(entry);
  }

  private boolean hasLastRetry(KeyEntry entry) {
    if (entry.getFailedAttempts() == 0) {
      return false;
    }
    QueueDescriptor queue = catalog.findQueue(entry.queue.queueId);
    if (queue == null || queue.getSettings().getSqs().getIsolationDisabled()) {
      return false;
    }
    int maxAttempts = queue.getSettings().getMaxAttempts();
    return maxAttempts > 0 && entry.getFailedAttempts() >= maxAttempts - 1;
  }

  /** Returns whether the isolated attempt of a key may be granted to {@code caller} now. */
  public boolean hasTurn(KeyEntry entry, String caller) {
    Claim claim = findClaim(entry.queue);
    return claim != null && claim.acquired && claim.isForKey(entry) && claim.caller.equals(caller);
  }

  /**
   * Takes over a suspended key and tries to get the turn for it. If that succeeds, {@link
   * #takeClaimedKey} returns the key from the time that {@code onFinished} runs, which may be
   * inline. A key that is not taken is resumed later.
   */
  public void requestTurn(KeyEntry entry, String caller, Runnable onFinished) {
    Turn turn = turns.computeIfAbsent(entry.queue, unused -> new Turn());
    if (turn.isFree(runtime.loop.getMonotonicMs())) {
      Claim claim = new Claim(entry, caller, runtime.random.nextLong());
      turn.claim = claim;
      acquireLocks(
          turn, claim, IsolationLocks.listLockKeys(entry.queue.queueId, caller), onFinished);
    } else {
      deferKey(turn, entry);
      onFinished.run();
    }
  }

  /** Returns whether a key of {@code queue} is acquiring the turn, or has not yet used it. */
  public boolean hasClaim(QueueState queue) {
    return findClaim(queue) != null;
  }

  /** Hands over the suspended key that has the turn for {@code caller}, or returns null. */
  public @Nullable KeyEntry takeClaimedKey(QueueState queue, String caller) {
    Claim claim = findClaim(queue);
    if (claim == null
        || !claim.keyReserved
        || !claim.caller.equals(caller)
        || !isIsolated(claim.entry)) {
      return null;
    }
    claim.keyReserved = false;
    return claim.entry;
  }

  /**
   * Counts the attempt of a new lease only from its first renewal. A {@code polling} worker knows
   * nothing of its process's other receives, so its lease keeps the turn.
   */
  public void awaitConfirmation(KeyEntry entry, boolean polling) {
    editor.setAwaitingStart(entry, true);
    if (!polling) {
      releaseTurn(entry);
    }
  }

  void onLeaseStarted(KeyEntry entry) {
    if (isIsolated(entry)) {
      Turn turn = turns.computeIfAbsent(entry.queue, unused -> new Turn());
      if (turn.holder == null) {
        turn.holder = entry;
      }
      if (turn.claim != null && turn.claim.isForKey(entry)) {
        turn.claim = null;
      }
    }
  }

  /** Returns whether a claim for a loaded key has led to a live lease, or still can. */
  boolean isClaimActive(KeyEntry entry, long claimId) {
    Claim claim = findClaim(entry.queue);
    return (claim != null && claim.claimId == claimId)
        || (entry.getLease() != null && isIsolated(entry));
  }

  void releaseTurn(KeyEntry entry) {
    Turn turn = turns.isEmpty() ? null : turns.get(entry.queue);
    if (turn != null && turn.holder == entry) {
      turn.holder = null;
      timer.scheduleWithin(0);
    }
  }

  private @Nullable Claim findClaim(QueueState queue) {
    Turn turn = turns.isEmpty() ? null : turns.get(queue);
    return turn == null ? null : turn.claim;
  }

  private void acquireLocks(Turn turn, Claim claim, List<Long> lockKeys, Runnable onFinished) {
    AcquireIsolationLock.Builder request =
        AcquireIsolationLock.newBuilder()
            .setLockKey(lockKeys.get(0))
            .setClaim(
                IsolationClaim.newBuilder()
                    .setRouteKey(claim.entry.routeKey)
                    .setKey(claim.entry.wrapKey())
                    .setClaimId(claim.claimId));
    runtime.callTransfer(
        request.getLockKey(),
        TransferRequest.newBuilder().setAcquireIsolationLock(request),
        LOCK_TIMEOUT_MS,
        response -> {
          long nowMs = runtime.loop.getMonotonicMs();
          if (response.hasFailure() || response.getTransfer().getLockHeld()) {
            turn.claim = null;
            turn.retryAtMs = nowMs + (response.hasFailure() ? FAILURE_BACKOFF_MS : retryIntervalMs);
            deferKey(turn, claim.entry);
          } else if (lockKeys.size() > 1) {
            acquireLocks(turn, claim, lockKeys.subList(1, lockKeys.size()), onFinished);
            return;
          } else {
            claim.acquired = true;
            claim.acquiredAtMs = nowMs;
            claim.keyReserved = true;
          }
          timer.scheduleWithin(retryIntervalMs);
          onFinished.run();
        });
  }

  private void deferKey(Turn turn, KeyEntry entry) {
    if (turn.waitingKeys.size() < maxWaitingKeys) {
      turn.waitingKeys.add(entry);
      timer.scheduleWithin(retryIntervalMs);
      return;
    }
    // Unlike a suspended key, a key in backoff can leave memory. A purge may have emptied it.
    if (isIsolated(entry)) {
      // The keys return one by one, which keeps the waiting list filled at a bounded cost.
      long nowMs = runtime.loop.getMonotonicMs();
      long spacingMs = Math.max(1, REFILL_TIME_MS / maxWaitingKeys);
      turn.lastReturnMs = Math.max(turn.lastReturnMs + spacingMs, nowMs + retryIntervalMs);
      editor.startBackoff(entry, turn.lastReturnMs - nowMs);
    }
    keys.resumeKey(entry);
  }

  private void onTimer() {
    long nowMs = runtime.loop.getMonotonicMs();
    for (Turn turn : turns.values()) {
      expireUnusedClaim(turn, nowMs);
      resumeResolvedKeys(turn);
      if (turn.isFree(nowMs) && !turn.waitingKeys.isEmpty()) {
        keys.resumeKey(turn.waitingKeys.remove());
      }
      // A successor does not take the turn if it is removed or has no consumer.
      if (turn.holder == null || turn.claim != null || !turn.waitingKeys.isEmpty()) {
        timer.scheduleWithin(retryIntervalMs);
      }
    }
    turns.values().removeIf(turn -> turn.isFree(nowMs) && turn.waitingKeys.isEmpty());
  }

  /**
   * A retry, a discard, a purge or a higher {@code max_attempts} ends a key's need for the turn.
   */
  private void resumeResolvedKeys(Turn turn) {
    for (int count = turn.waitingKeys.size(); count > 0; count--) {
      KeyEntry entry = turn.waitingKeys.remove();
      if (isIsolated(entry)) {
        turn.waitingKeys.add(entry);
      } else {
        keys.resumeKey(entry);
      }
    }
  }

  /**
   * The receive for which the locks were acquired may have ended. A busy queue gives the key to the
   * caller's next receive. An idle queue starts no grant, so the key must become ready for that.
   */
  private void expireUnusedClaim(Turn turn, long nowMs) {
    Claim claim = turn.claim;
    if (claim == null || !claim.acquired) {
      return;
    }
    long unusedMs = nowMs - claim.acquiredAtMs;
    if (claim.keyReserved && unusedMs >= retryIntervalMs) {
      claim.keyReserved = false;
      keys.resumeKey(claim.entry);
    } else if (!claim.keyReserved && unusedMs >= LOCK_TIMEOUT_MS) {
      turn.claim = null;
    }
  }
}
