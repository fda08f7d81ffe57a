package dev.tiller.queue.lease;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.wire.AcquireIsolationLock;
import dev.tiller.protocol.wire.IsolationClaim;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The cluster-wide locks that {@link IsolatedAttempts} acquires. A lock is a row with its last
 * claim. It is never released: the next claim replaces one that its own shard reports as ended,
 * which is final. No clock is involved, so a lock holds through elections, splits and renewals.
 */
public final class IsolationLocks {
  /** Bounds the rows. Queues or callers with the same slot share a lock. */
  private static final int SLOT_COUNT = 1 << 14;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final IsolatedAttempts attempts;

  /** The locks whose row is being read, checked or written. Other claims are refused meanwhile. */
  private final Set<RowKey> contendedLocks = new HashSet<>();

  private boolean deleting;

  /** Creates the handler of one shard's locks and claims. */
  public IsolationLocks(ShardRuntime runtime, KeyTable keys, IsolatedAttempts attempts) {
    this.runtime = runtime;
    this.keys = keys;
    this.attempts = attempts;
  }

  /**
   * Returns the route keys of an attempt's locks, in the order of acquisition. That of the queue
   * covers a process with several addresses, and that of the caller one with several queues.
   */
  static List<Long> listLockKeys(int queueId, String caller) {
    return List.of(
        RouteKeys.ofProducerName("queue " + RouteKeys.toQueueNumber(queueId) % SLOT_COUNT),
        RouteKeys.ofProducerName("caller " + Math.floorMod(caller.hashCode(), SLOT_COUNT)));
  }

  /** Gives a lock to the request's claim, unless its previous claim is active. */
  public void onAcquireLock(Call call, AcquireIsolationLock request) {
    if (!runtime.range.contains(request.getLockKey())) {
      call.fail(runtime.createWrongShard());
      return;
    }
    RowKey lock = RowKey.of(Tables.ISOLATION_LOCK, request.getLockKey());
    if (!contendedLocks.add(lock)) {
      call.respond(createResponse(true));
      return;
    }
    runtime.store.get(
        lock,
        value -> {
          IsolationClaim claim = request.getClaim();
          IsolationClaim previous =
              value == null ? claim : RowCodec.parseRow(IsolationClaim.parser(), value);
          if (previous.equals(claim)) {
            storeClaim(call, lock, claim);
          } else {
            replaceClaimIfEnded(call, lock, previous, claim);
          }
        });
  }

  /** Reports whether a claim for one of this shard's keys is active. */
  public void onCheckClaim(Call call, IsolationClaim claim) {
    if (!runtime.range.contains(claim.getRouteKey())) {
      call.fail(runtime.createWrongShard());
      return;
    }
    DependentTask operation = new DependentTask();
    KeyEntry entry = keys.acquireKey(claim.getRouteKey(), claim.getKey(), operation);
    operation.start(
        () -> {
          if (attempts.isClaimActive(entry, claim.getClaimId())) {
            call.respond(createResponse(true));
          } else {
            runtime.respondAfterCommit(call, createResponse(false));
          }
          keys.releaseKey(entry);
        });
  }

  /** Deletes the locks whose claims have ended, so that a shard without queues can merge. */
  public void deleteEndedLocks() {
    if (!deleting) {
      deleting = true;
      TableScan.scanTable(
          runtime,
          Tables.ISOLATION_LOCK,
          runtime.range,
          (rows, continuation) -> {
            DependentTask checks = new DependentTask();
            for (Row row : rows) {
              checks.addDependency();
              deleteLockIfEnded(row.key(), checks::resolveDependency);
            }
            checks.start(continuation);
          },
          () -> deleting = false);
    }
  }

  private void deleteLockIfEnded(RowKey lock, Runnable onFinished) {
    if (!contendedLocks.add(lock)) {
      onFinished.run();
      return;
    }
    Runnable finish =
        () -> {
          contendedLocks.remove(lock);
          onFinished.run();
        };
    // Another claim may have got the lock since the scan.
    runtime.store.get(
        lock,
        value ->
            checkClaim(
                RowCodec.parseRow(IsolationClaim.parser(), requireNonNull(value)),
                response -> {
                  if (response.hasFailure() || response.getTransfer().getLockHeld()) {
                    finish.run();
                  } else {
                    runtime.store.delete(lock);
                    runtime.store.afterCommit(finish);
                  }
                }));
  }

  private void checkClaim(IsolationClaim claim, ResponseHandler handler) {
    runtime.callTransfer(
        claim.getRouteKey(),
        TransferRequest.newBuilder().setCheckIsolationClaim(claim),
        IsolatedAttempts.LOCK_TIMEOUT_MS,
        handler);
  }

  private void replaceClaimIfEnded(
      Call call, RowKey lock, IsolationClaim previous, IsolationClaim claim) {
    checkClaim(
        previous,
        response -> {
          if (response.hasFailure()) {
            contendedLocks.remove(lock);
            call.fail(response.getFailure());
          } else if (response.getTransfer().getLockHeld()) {
            contendedLocks.remove(lock);
            call.respond(createResponse(true));
          } else {
            storeClaim(call, lock, claim);
          }
        });
  }

  private void storeClaim(Call call, RowKey lock, IsolationClaim claim) {
    runtime.store.put(lock, claim.toByteString());
    // A read does not see the row until its batch is applied.
    runtime.store.afterCommit(() -> contendedLocks.remove(lock));
    runtime.respondAfterCommit(call, createResponse(false));
  }

  private static Response.Builder createResponse(boolean lockHeld) {
    return Response.newBuilder().setTransfer(TransferResponse.newBuilder().setLockHeld(lockHeld));
  }
}
