package dev.tiller.queue.lease;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.RenewResult;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.outbox.PreparedOutputs;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import java.util.OptionalLong;
import java.util.function.BiFunction;

/** Handles nacks and renewals. */
public final class LeaseHandler {
  static final Failure UNDECIDED_COMMIT =
      Failures.create(
          FailureCode.OUTCOME_UNKNOWN,
          "an earlier commit of the key is undecided until the shard of its outputs answers");

  private static final long QUOTA_DEFERRAL_MS = 2000;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final LeaseTable leases;
  private final PreparedOutputs prepares;

  /** Creates a handler. */
  public LeaseHandler(
      ShardRuntime runtime, KeyTable keys, LeaseTable leases, PreparedOutputs prepares) {
    this.runtime = runtime;
    this.keys = keys;
    this.leases = leases;
    this.prepares = prepares;
  }

  /** Handles a {@link Nack}, after the commits of its key that arrived before it. */
  public void onNack(Call call) {
    Nack nack = call.getRequest().getNack();
    if (nack.getAction() == Nack.Action.UNRECOGNIZED) {
      call.fail(FailureCode.INVALID_REQUEST, "action " + nack.getActionValue() + " is unknown");
      return;
    }
    Failure failure =
        nack.getAction() == Nack.Action.DEFER
            ? runtime.catalog.checkFeatureLevel(FeatureLevel.V4, "a deferral")
            : null;
    if (failure != null) {
      call.fail(failure);
      return;
    }
    answerCall(
        call,
        LeaseView.copyOf(nack.getLease()),
        true,
        (entry, lease) -> executeNack(nack, entry, lease));
  }

  /** Handles a {@link Renew}. It overtakes a commit that waits, which needs the lease to last. */
  public void onRenew(Call call) {
    Renew renew = call.getRequest().getRenew();
    Failure failure = Validation.checkLeaseMs(Integer.toUnsignedLong(renew.getLeaseMs()));
    if (failure != null) {
      call.fail(failure);
      return;
    }
    answerCall(
        call,
        LeaseView.copyOf(renew.getLease()),
        false,
        (entry, lease) -> {
          Failure late =
              renew.hasStamp()
                  ? leases.admitVisibilityChange(entry, lease, renew.getStamp(), renew.getLeaseMs())
                  : null;
          if (late != null) {
            return Response.newBuilder().setFailure(late);
          }
          int remainingMs =
              leases.renewLease(entry, lease, renew.getLeaseMs(), renew.getMayShorten());
          return Response.newBuilder()
              .setRenew(RenewResult.newBuilder().setRemainingMs(remainingMs));
        });
  }

  static Response.Builder createLeaseExpired(LeaseView handle) {
    return Failures.createResponse(
        FailureCode.LEASE_EXPIRED,
        "the lease with fencing token " + handle.firstToken() + " has ended");
  }

  private void answerCall(
      Call call,
      LeaseView handle,
      boolean ordered,
      BiFunction<KeyEntry, Lease, Response.Builder> handler) {
    Failure failure = leases.checkHandle(call.getPrincipal(), handle);
    if (failure != null) {
      runtime.failAfterCommit(call, failure);
      return;
    }
    DependentTask operation = new DependentTask(runtime.batchGate);
    KeyEntry entry = keys.acquireKey(handle.routeKey(), handle.key().copyToByteString(), operation);
    if (ordered) {
      entry.appendWait(operation, prepares::runWhenDecidedOrOverdue);
      entry.appendOperation(operation);
    }
    operation.start(
        () -> {
          if (ordered && entry.isPrepared()) {
            call.fail(UNDECIDED_COMMIT);
          } else if (!ShardRuntime.failIfRevoked(call)) {
            Lease lease = leases.findLiveLease(entry, handle);
            runtime.respondAfterCommit(
                call, lease == null ? createLeaseExpired(handle) : handler.apply(entry, lease));
          }
          keys.releaseKey(entry);
        });
  }

  private Response.Builder executeNack(Nack nack, KeyEntry entry, Lease lease) {
    long index = Integer.toUnsignedLong(nack.getIndex());
    if (index < lease.getCommittedCount()) {
      return createLeaseExpired(LeaseView.copyOf(nack.getLease()));
    }
    if (index > lease.getCommittedCount()) {
      return Failures.createResponse(
          FailureCode.SEQUENCE_GAP,
          "index is %d but the run's first uncommitted message has index %d"
              .formatted(index, lease.getCommittedCount()));
    }
    Failure late =
        nack.hasStamp() ? leases.admitVisibilityChange(entry, lease, nack.getStamp(), 0) : null;
    if (late != null) {
      return Response.newBuilder().setFailure(late);
    }
    if (nack.getUnattempted()) {
      leases.revokeLease(entry);
    } else if (nack.getAction() == Nack.Action.DEFER) {
      leases.deferMessage(entry, Integer.toUnsignedLong(nack.getDelayMs()));
    } else if (nack.getAction() == Nack.Action.RETRY
        && lease.isCommitRefused()
        && runtime.catalog.hasFeatureLevel(FeatureLevel.V4)) {
      // Workers nack a refused commit, and another team's full quota must not park their keys.
      leases.deferMessage(
          entry, nack.hasDelayMs() ? Integer.toUnsignedLong(nack.getDelayMs()) : QUOTA_DEFERRAL_MS);
    } else {
      String error = nack.getError();
      leases.failAttempt(
          entry,
          nack.getAction(),
          error.substring(0, Math.min(error.length(), Limits.MAX_ERROR_LENGTH)),
          nack.hasDelayMs()
              ? OptionalLong.of(Integer.toUnsignedLong(nack.getDelayMs()))
              : OptionalLong.empty());
    }
    return Response.newBuilder();
  }
}
