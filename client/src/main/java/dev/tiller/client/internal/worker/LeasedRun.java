package dev.tiller.client.internal.worker;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.FeatureLevelCache;
import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.client.internal.subscription.CreditAccount;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.IntrusiveList;
import org.jspecify.annotations.Nullable;

/**
 * Takes one grant from delivery to its end: handlers, renewal, commits, and a nack for the messages
 * that were not committed. Owned by the loop.
 */
final class LeasedRun extends IntrusiveList.Node<LeasedRun> {

  /** A run that takes this many times the target commits what is finished and returns the rest. */
  private static final int OVERRUN_FACTOR = 4;

  private final ClientContext context;
  private final DefaultWorker worker;
  private final GrantView grant;
  private final CreditAccount origin;
  private final RunExecution execution;
  private final RunCommitter committer;
  private @Nullable LeaseRenewer renewer;
  private EventLoop.@Nullable Timer overrunTimer;
  private EventLoop.@Nullable Timer executorTimer;
  private long leaseDeadlineMs = Long.MAX_VALUE;
  private boolean handlersStarted;
  private boolean handlersStopped;
  private boolean executionEnded;
  private boolean ending;

  /** A transaction whose outcome is that of its nack, until that is reported. */
  private @Nullable StagedTransaction pendingDecision;

  private boolean decisionSent;

  LeasedRun(
      ClientContext context,
      DefaultWorker worker,
      String queue,
      GrantView grant,
      CreditAccount origin) {
    this.context = context;
    this.worker = worker;
    this.grant = grant;
    this.origin = origin;
    execution =
        new RunExecution(
            worker.getSettings(),
            context.getLoop(),
            worker.getExecutorDelay(),
            queue,
            grant,
            context.getTuning().commitWindowBytes(),
            () -> worker.enqueueEnded(this));
    committer =
        new RunCommitter(context, worker, grant.lease(), origin, execution, this::advanceRun);
  }

  LeaseView getLease() {
    return grant.lease();
  }

  CreditAccount getOrigin() {
    return origin;
  }

  RunExecution getExecution() {
    return execution;
  }

  boolean isIsolated() {
    return grant.isolated();
  }

  boolean hasLeaseEnded() {
    return context.getMonotonicMs() >= leaseDeadlineMs;
  }

  int getLeaseMs() {
    return grant.leaseMs();
  }

  /** Starts the handlers as soon as {@link HandlerIsolation} allows. */
  void requestStart() {
    if (isIsolated()) {
      worker.getIsolation().addRun(this);
      return;
    }
    // The grant may have waited in the socket, as during a pause of this process.
    long minGrantMs = Math.max(worker.getStartMs(), origin.getAnsweredRequestMs());
    if (context.getMonotonicMs() - minGrantMs < grant.leaseMs() / 2) {
      trackLease(minGrantMs, grant.leaseMs());
      worker.getIsolation().addRun(this);
    } else {
      confirmLease(() -> worker.getIsolation().addRun(this));
    }
  }

  /** Tells the shard that the isolated attempt counts from now, and then starts it. */
  void confirmIsolation() {
    confirmLease(() -> worker.getIsolation().startRun(this));
  }

  private void confirmLease(Runnable onConfirmed) {
    Renew.Builder renew =
        Renew.newBuilder().setLease(getLease().toHandle()).setLeaseMs(grant.leaseMs());
    long requestMs = context.getMonotonicMs();
    context
        .getRouter()
        .callKey(
            getLease().routeKey(),
            Request.newBuilder().setRenew(renew),
            context.getSettings().requestTimeoutMs(),
            (response, earlierOutcomeUnknown) -> {
              if (response.hasFailure()) {
                stopHandlers();
              } else if (!handlersStopped) {
                trackLease(requestMs, response.getRenew().getRemainingMs());
                onConfirmed.run();
              }
            });
  }

  void startHandlers() {
    handlersStarted = true;
    if (grant.messages().size() > 1) {
      int overrunMs =
          Math.min(OVERRUN_FACTOR * context.getTuning().targetRunMs(), grant.leaseMs() / 2);
      overrunTimer = context.getLoop().schedule(overrunMs, this::onOverrun);
    }
    if (worker.getSettings().applicationExecutor() != null) {
      scheduleExecutorCheck();
    }
    execution.submitToExecutor();
  }

  /** Lets a running handler finish, and starts no other. */
  void stopHandlers() {
    if (!handlersStarted && !handlersStopped) {
      worker.getIsolation().removeWaitingRun(this);
      worker.enqueueEnded(this);
    }
    handlersStopped = true;
    execution.stopHandlers();
  }

  void onExecutionEnded() {
    executionEnded = true;
    if (handlersStarted) {
      worker.getIsolation().onHandlersEnded();
    }
    if (overrunTimer != null) {
      overrunTimer.cancel();
    }
    if (executorTimer != null) {
      executorTimer.cancel();
    }
    StagedTransaction unsuccessful = execution.getUnsuccessfulTransaction();
    if (unsuccessful != null) {
      switch (unsuccessful.getDecision()) {
        case FAIL, ABANDON -> worker.getListeners().reportAttempt(unsuccessful, null);
        default -> pendingDecision = unsuccessful;
      }
    }
    Throwable error = unsuccessful != null ? unsuccessful.getError() : execution.getRejection();
    if (error != null) {
      worker
          .getListeners()
          .reportError(unsuccessful == null ? null : unsuccessful.getMessage(), error);
    }
    if (ending) {
      reportDecision(Errors.createClosed("worker"));
    }
    advanceRun();
  }

  /** Reports what is pending as failed or unknown, and leaves the lease to expire. */
  void abortRun() {
    ending = true;
    stopRenewing();
    committer.abortCommits();
    reportDecision(
        decisionSent
            ? new TillerException(
                ErrorCode.OUTCOME_UNKNOWN, "the worker was closed before the nack had a result")
            : Errors.createClosed("worker"));
    advanceRun();
    worker.getIsolation().onRunEnded(this);
  }

  private void trackLease(long minStartMs, int remainingMs) {
    onLeaseExtended(minStartMs, remainingMs);
    WorkerSettings settings = worker.getSettings();
    if (settings.autoRenew()) {
      renewer =
          new LeaseRenewer(
              context, getLease(), settings.leaseMs(), grant.leaseMs(), this::onLeaseExtended);
      renewer.scheduleRenewal();
    }
  }

  /** The lease has {@code remainingMs} from some time between {@code minStartMs} and now. */
  private void onLeaseExtended(long minStartMs, int remainingMs) {
    origin.recordAnsweredRequest(minStartMs);
    leaseDeadlineMs = context.getMonotonicMs() + remainingMs;
    if (!handlersStopped) {
      execution.setStartDeadlineMs(minStartMs + remainingMs);
    }
  }

  /** After each lease duration, returns a message whose task the executor may have dropped. */
  private void scheduleExecutorCheck() {
    Runnable check =
        () -> {
          if (execution.isOverdueInExecutor()) {
            stopHandlers();
          } else if (!ending) {
            scheduleExecutorCheck();
          }
        };
    executorTimer = context.getLoop().schedule(grant.leaseMs(), check);
  }

  private void onOverrun() {
    if (execution.getSucceededCount() > 0) {
      stopHandlers();
      advanceRun();
    } else if (!ending) {
      // Stopping a run that waits for an executor thread would return it without any progress.
      overrunTimer = context.getLoop().schedule(context.getTuning().targetRunMs(), this::onOverrun);
    }
  }

  private void advanceRun() {
    committer.commitFinishedTransactions();
    if (committer.getFailure() != null) {
      stopHandlers();
    }
    if (!executionEnded || committer.isBusy() || ending) {
      return;
    }
    ending = true;
    // A nack waits for an undecided commit, and a lease that is overdue expires at the decision.
    if (committer.getUnknownEndIndex() == 0) {
      stopRenewing();
    }
    endRun(createNack());
  }

  /** Ends the run once {@code nack}, if there is one, has its result. */
  private void endRun(Nack.@Nullable Builder nack) {
    if (nack == null) {
      if (pendingDecision != null) {
        reportDecision(
            new TillerException(
                ErrorCode.LEASE_EXPIRED, "the commit of an earlier message has ended the run"));
      }
      stopRenewing();
      worker.onRunEnded(this);
      return;
    }
    context
        .getFeatureLevels()
        .requireLevel(
            FeatureLevelCache.getRequiredLevel(nack),
            FeatureLevelCache.MESSAGE_FEATURES,
            context.getSettings().sendTimeoutMs(),
            refusal -> {
              if (refusal == null) {
                sendNack(nack);
              } else {
                // The lease expires instead of being deferred, which the application should learn.
                worker
                    .getListeners()
                    .reportError(
                        requireNonNull(execution.getUnsuccessfulTransaction()).getMessage(),
                        refusal);
                reportDecision(refusal);
                worker.onLeaseDropped();
                endRun(null);
              }
            });
  }

  private void sendNack(Nack.Builder nack) {
    // If the nack is lost, the lease expires, which counts an attempt and ignores its action.
    decisionSent = nack.getIndex() == execution.getSucceededCount();
    long requestMs = context.getMonotonicMs();
    context
        .getRouter()
        .callKey(
            getLease().routeKey(),
            Request.newBuilder().setNack(nack),
            context.getSettings().sendTimeoutMs(),
            (response, earlierOutcomeUnknown) -> {
              int endIndex = committer.getUnknownEndIndex();
              if (response.getFailure().getCode() == FailureCode.LEASE_EXPIRED
                  && nack.getIndex() < endIndex
                  && endIndex < grant.messages().size()) {
                // If the commit took effect, the messages after it are still leased.
                endRun(createNackAfterCommit(endIndex));
                return;
              }
              if (decisionSent) {
                onDecisionAnswered(response, earlierOutcomeUnknown);
              }
              // An expiry stands in only for a plain nack, so any other lease is revoked.
              if (nack.getUnattempted() || nack.getAction() != Nack.Action.RETRY) {
                worker.onReturnEnded(nack.getLease(), response);
              }
              if (response.hasFailure()) {
                worker.onLeaseDropped();
              } else {
                origin.recordAnsweredRequest(requestMs);
              }
              endRun(null);
            });
  }

  private void onDecisionAnswered(Response response, boolean earlierOutcomeUnknown) {
    if (!response.hasFailure()) {
      reportDecision(null);
    } else if (pendingDecision != null) {
      TillerException failure = Errors.toException(response.getFailure(), earlierOutcomeUnknown);
      worker.getListeners().reportCommitError(pendingDecision.getMessage(), failure);
      reportDecision(failure);
    }
  }

  private void reportDecision(@Nullable TillerException failure) {
    if (pendingDecision != null) {
      worker.getListeners().reportAttempt(pendingDecision, failure);
      pendingDecision = null;
    }
  }

  private void stopRenewing() {
    if (renewer != null) {
      renewer.stopRenewing();
      renewer = null;
    }
  }

  private Nack.@Nullable Builder createNack() {
    if (committer.getCommittedCount() == grant.messages().size()) {
      return null;
    }
    TillerException commitFailure = committer.getFailure();
    if (commitFailure != null) {
      LeaseReference lease =
          new LeaseReference(getLease().toHandle(), committer.getCommittedCount());
      if (RunCommitter.isContentRefusal(commitFailure)) {
        return lease.createNack("commit refused with " + commitFailure.getMessage());
      }
      return commitFailure.getCode() == ErrorCode.LEASE_EXPIRED ? null : lease.createReturn();
    }
    return createNackAfterCommit(committer.getCommittedCount());
  }

  /** Returns the nack that is due if the messages below {@code index} are committed. */
  private Nack.@Nullable Builder createNackAfterCommit(int index) {
    LeaseReference lease = new LeaseReference(getLease().toHandle(), index);
    StagedTransaction unsuccessful = execution.getUnsuccessfulTransaction();
    if (unsuccessful == null || index < execution.getSucceededCount()) {
      return lease.createReturn();
    }
    return switch (unsuccessful.getDecision()) {
      case NACK ->
          lease.createNack("nacked by the handler").setDelayMs(unsuccessful.getNackDelayMs());
      case DEFER -> lease.createDeferral(unsuccessful.getNackDelayMs());
      case DEAD_LETTER ->
          lease.createNack(unsuccessful.getReason()).setAction(Nack.Action.DEAD_LETTER);
      case PARK -> lease.createNack(unsuccessful.getReason()).setAction(Nack.Action.PARK);
      case FAIL -> lease.createNack(unsuccessful.getReason());
      case ABANDON -> null;
      case COMMIT -> throw new IllegalStateException("a transaction that commits was unsuccessful");
    };
  }
}
