package dev.tiller.client.internal.worker;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.FeatureLevelCache;
import dev.tiller.client.internal.QueueDirectory;
import dev.tiller.client.internal.subscription.CreditAccount;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.WorkCost;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Commits the finished transactions of one run, as many at a time as the limits allow, and reports
 * the outcome of each. It stops at the first failure. Owned by the loop.
 */
final class RunCommitter {
  private final ClientContext context;
  private final WorkerListeners listeners;
  private final CommitWindow window;
  private final LeaseView lease;
  private final CreditAccount origin;
  private final RunExecution execution;
  private final Runnable idleListener;
  private int committedCount;
  private int reportedCount;

  /** The exclusive end of the transactions in the request in flight, or 0. */
  private int inFlightEndIndex;

  /** The exclusive end of the transactions whose commit has an unknown outcome, or 0. */
  private int unknownEndIndex;

  private boolean awaitingLookup;

  /** When the lookups of the next commit give up, or the maximum if it has needed none. */
  private long lookupDeadlineMs = Long.MAX_VALUE;

  /** The exclusive end of the transactions whose output queues the controller has resolved. */
  private int verifiedEndIndex;

  /** The outputs below this index have had their queues' IDs updated from a broker's cache. */
  private int updatedEndIndex;

  /** A commit was refused for its content, so transactions go singly to find the one at fault. */
  private boolean isolating;

  private @Nullable TillerException failure;

  /** Creates a committer that runs {@code idleListener} whenever it stops being busy. */
  RunCommitter(
      ClientContext context,
      DefaultWorker worker,
      LeaseView lease,
      CreditAccount origin,
      RunExecution execution,
      Runnable idleListener) {
    this.context = context;
    listeners = worker.getListeners();
    window = worker.getCommitWindow();
    this.lease = lease;
    this.origin = origin;
    this.execution = execution;
    this.idleListener = idleListener;
  }

  boolean isBusy() {
    return inFlightEndIndex > 0 || awaitingLookup;
  }

  int getCommittedCount() {
    return committedCount;
  }

  int getUnknownEndIndex() {
    return unknownEndIndex;
  }

  @Nullable TillerException getFailure() {
    return failure;
  }

  /** Starts a commit if one is due, or reports the transactions that can no longer commit. */
  void commitFinishedTransactions() {
    int succeededCount = execution.getSucceededCount();
    if (failure == null && !isBusy() && committedCount < succeededCount) {
      startCommit(findEndIndex(isolating ? committedCount + 1 : succeededCount));
    }
    if (failure != null && reportedCount < succeededCount) {
      String detail = "the run ended before this message was committed: " + failure.getMessage();
      reportOutcomes(succeededCount, new TillerException(ErrorCode.LEASE_EXPIRED, detail));
    }
  }

  /** Reports the request in flight as unknown, and starts no other. */
  void abortCommits() {
    if (inFlightEndIndex > 0) {
      reportOutcomes(
          inFlightEndIndex,
          new TillerException(
              ErrorCode.OUTCOME_UNKNOWN, "the worker was closed before the commit had a result"));
    }
    inFlightEndIndex = 0;
    awaitingLookup = false;
    if (failure == null) {
      failure = Errors.createClosed("worker");
    }
  }

  private int findEndIndex(int maxEndIndex) {
    int outputCount = 0;
    long outputBytes = 0;
    for (int index = committedCount; index < maxEndIndex; index++) {
      StagedTransaction transaction = execution.getTransaction(index);
      outputCount += transaction.getOutputCount();
      outputBytes += transaction.getOutputBytes();
      if (outputCount > Limits.MAX_OUTPUTS_PER_COMMIT
          || outputBytes > StagedTransaction.MAX_OUTPUT_BYTES) {
        return index;
      }
    }
    return maxEndIndex;
  }

  private void startCommit(int endIndex) {
    boolean stateChanged = false;
    long outputBytes = 0;
    for (int index = committedCount; index < endIndex; index++) {
      StagedTransaction transaction = execution.getTransaction(index);
      stateChanged |= transaction.isStateChanged();
      outputBytes += transaction.getOutputBytes();
    }
    CommitOutputs commitOutputs =
        new CommitOutputs(context, outputBytes, /* requiresIds= */ verifiedEndIndex >= endIndex);
    for (int index = committedCount; index < endIndex; index++) {
      commitOutputs.addTransaction(execution.getTransaction(index));
    }
    List<MessageView> outputs = commitOutputs.getMessages();
    QueueDirectory.Lookup unresolved = commitOutputs.getUnresolvedLookup();
    if (unresolved != null) {
      startLookup();
      unresolved.whenFinished(
          lookup ->
              context.getLoop().execute(() -> onLookupFinished(lookup.getFailure(), endIndex)));
      return;
    }
    int requiredLevel = FeatureLevelCache.getRequiredLevel(outputs);
    if (!context.getFeatureLevels().isConfirmed(requiredLevel)) {
      confirmFeatureLevel(requiredLevel, endIndex);
      return;
    }
    inFlightEndIndex = endIndex;
    SharedBuffer state =
        stateChanged ? execution.getTransaction(endIndex - 1).getFinalState() : null;
    CommitView commit =
        new CommitView(
            outputs,
            lease,
            committedCount,
            endIndex - committedCount,
            /* chainedState= */ committedCount > 0,
            /* deletesState= */ stateChanged && state == null,
            state);
    long startMs = context.getWaits().startWait();
    window.submitCommit(
        WorkCost.computeCost(outputs.size(), outputBytes + commit.getStateBytes()),
        onResult -> sendCommit(commitOutputs.attachQueueNames(commit), startMs, onResult));
  }

  private void confirmFeatureLevel(int level, int endIndex) {
    startLookup();
    context
        .getFeatureLevels()
        .requireLevel(
            level,
            FeatureLevelCache.MESSAGE_FEATURES,
            context.getSettings().requestTimeoutMs(),
            refusal -> context.getLoop().execute(() -> onLookupFinished(refusal, endIndex)));
  }

  private void sendCommit(CommitView commit, long startMs, Runnable onResult) {
    context.getRouter().recordWait(Wait.Stage.COMMIT_WINDOW, lease.routeKey(), startMs);
    long requestMs = context.getMonotonicMs();
    context
        .getRouter()
        .callKey(
            lease.routeKey(),
            commit,
            context.getSettings().sendTimeoutMs(),
            (response, earlierOutcomeUnknown) -> {
              if (!response.hasFailure()) {
                origin.recordAnsweredRequest(requestMs);
              }
              onResult.run();
              onCommitOutcome(commit, response, earlierOutcomeUnknown);
            });
  }

  private void startLookup() {
    awaitingLookup = true;
    lookupDeadlineMs =
        Math.min(
            lookupDeadlineMs, context.getMonotonicMs() + context.getSettings().sendTimeoutMs());
  }

  private void onLookupFinished(@Nullable TillerException lookupFailure, int endIndex) {
    if (awaitingLookup) {
      awaitingLookup = false;
      boolean retries =
          QueueDirectory.isTransient(lookupFailure) && context.getMonotonicMs() < lookupDeadlineMs;
      if (lookupFailure != null && !retries) {
        onFailure(endIndex, lookupFailure);
      }
      idleListener.run();
    }
  }

  private void onCommitOutcome(
      CommitView commit, Response response, boolean earlierOutcomeUnknown) {
    int endIndex = inFlightEndIndex;
    if (endIndex == 0) {
      return;
    }
    inFlightEndIndex = 0;
    if (response.getFailure().getCode() == FailureCode.QUEUE_NOT_FOUND
        && !earlierOutcomeUnknown
        && verifiedEndIndex < endIndex) {
      updateOutputQueues(commit, endIndex);
    } else if (response.hasFailure()) {
      onFailure(endIndex, Errors.toLeaseException(response.getFailure(), earlierOutcomeUnknown));
    } else {
      committedCount = endIndex;
      lookupDeadlineMs = Long.MAX_VALUE;
      reportOutcomes(endIndex, null);
    }
    idleListener.run();
  }

  /** Repeats a refused commit without the controller if a broker knows an ID that it lacked. */
  private void updateOutputQueues(CommitView commit, int endIndex) {
    Set<String> names = new HashSet<>();
    for (int index = committedCount; index < endIndex; index++) {
      execution.getTransaction(index).getOutputs().forEach(output -> names.add(output.queue()));
    }
    startLookup();
    if (updatedEndIndex >= endIndex) {
      verifyOutputQueues(names, endIndex);
      return;
    }
    updatedEndIndex = endIndex;
    Set<Integer> usedIds = new HashSet<>(Set.of(RouteKeys.MISSING_QUEUE_ID));
    commit.outputs().forEach(output -> usedIds.add(RouteKeys.getQueueId(output.routeKey())));
    QueueDirectory queues = context.getQueues();
    queues.updateNames(
        names,
        () -> {
          if (names.stream().map(queues::findCachedId).allMatch(usedIds::contains)) {
            verifyOutputQueues(names, endIndex);
          } else {
            onLookupFinished(null, endIndex);
          }
        });
  }

  private void verifyOutputQueues(Set<String> names, int endIndex) {
    verifiedEndIndex = endIndex;
    context
        .getQueues()
        .verifyNames(
            names,
            lookups -> {
              TillerException lookupFailure =
                  QueueDirectory.findVerificationFailure(lookups.values());
              if (lookupFailure != null) {
                verifiedEndIndex = 0;
              }
              onLookupFinished(lookupFailure, endIndex);
            });
  }

  private void onFailure(int endIndex, TillerException cause) {
    if (isContentRefusal(cause) && !isolating) {
      isolating = true;
    } else {
      failure = cause;
      unknownEndIndex = cause.getCode() == ErrorCode.OUTCOME_UNKNOWN ? endIndex : 0;
      listeners.reportCommitError(execution.getTransaction(committedCount).getMessage(), cause);
      reportOutcomes(endIndex, cause);
    }
  }

  /**
   * Returns whether a refusal is due to what the handler staged, which makes it a failed attempt.
   */
  static boolean isContentRefusal(TillerException cause) {
    return switch (cause.getCode()) {
      case QUEUE_NOT_FOUND,
          PERMISSION_DENIED,
          INVALID_REQUEST,
          TOO_LARGE,
          QUOTA_EXCEEDED,
          UNSUPPORTED_VERSION ->
          true;
      default -> false;
    };
  }

  private void reportOutcomes(int endIndex, @Nullable TillerException outcome) {
    while (reportedCount < endIndex) {
      listeners.reportOutcome(execution.getTransaction(reportedCount++), outcome);
    }
  }
}
