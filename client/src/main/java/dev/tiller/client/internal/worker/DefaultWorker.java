package dev.tiller.client.internal.worker;

import dev.tiller.client.TillerException;
import dev.tiller.client.Worker;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.ClosingResource;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.subscription.CreditAccount;
import dev.tiller.client.internal.subscription.SubscriptionListener;
import dev.tiller.client.internal.subscription.SubscriptionSet;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.LeaseHandle;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Turns grants into runs and accounts for their handler slots. Owned by the loop, except for {@link
 * #enqueueEnded}.
 */
final class DefaultWorker extends ClosingResource implements Worker, SubscriptionListener {
  private static final int RELEASED_SLOTS_PER_RUN = 3;

  private final WorkerSettings settings;
  private final WorkerListeners listeners;
  private final SubscriptionSet subscriptions;
  private final RunLengthEstimator runLengthEstimator;
  private final CommitWindow commitWindow;
  private final Set<LeasedRun> runs = new LinkedHashSet<>();

  /** Runs whose handlers have finished. Its size is at most the concurrency. */
  private final Queue<LeasedRun> endedExecutions = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean drainScheduled = new AtomicBoolean();

  /** The origins of slots that stay occupied because too many commits are pending or waiting. */
  private final Queue<CreditAccount> withheldSlots = new ArrayDeque<>(1);

  private int pendingCommitCount;
  private boolean closing;

  DefaultWorker(ClientContext context, WorkerSettings settings) {
    super(context);
    this.settings = settings;
    listeners = new WorkerListeners(settings);
    commitWindow =
        new CommitWindow(
            context.getLoop(),
            context.getTuning().commitWindowBytes(),
            () -> releaseWithheldSlots(withheldSlots.size()));
    subscriptions = new SubscriptionSet(context, this, settings.concurrency(), settings.leaseMs());
    runLengthEstimator =
        new RunLengthEstimator(context.getTuning().targetRunMs(), settings.maxRunLength());
  }

  WorkerSettings getSettings() {
    return settings;
  }

  WorkerListeners getListeners() {
    return listeners;
  }

  CommitWindow getCommitWindow() {
    return commitWindow;
  }

  void startSubscriptions() {
    if (context.getResources().tryRegister(this)) {
      subscriptions.subscribeQueues(settings.queues());
    } else {
      listeners.reportError(Errors.createClosed("client"));
      abortWork();
    }
  }

  @Override
  public void onGrant(String queue, Grant grant, CreditAccount origin) {
    LeasedRun run = new LeasedRun(context, this, queue, grant, origin);
    runs.add(run);
    if (closing) {
      run.stopHandlers();
    } else {
      run.requestStart();
    }
  }

  @Override
  public boolean confirmsIsolation() {
    return true;
  }

  @Override
  public void onError(TillerException error) {
    listeners.reportError(error);
  }

  @Override
  public void onSubscriptionResponse() {
    closeIfDrained();
  }

  @Override
  public Stream<LeaseHandle> streamHeldLeases() {
    return runs.stream().map(LeasedRun::getLease);
  }

  @Override
  public void startClosing() {
    closing = true;
    subscriptions.cancelAll();
    runs.forEach(LeasedRun::stopHandlers);
    closeIfDrained();
  }

  @Override
  public void abortWork() {
    closing = true;
    subscriptions.cancelAll();
    commitWindow.discardWaitingCommits();
    runs.forEach(LeasedRun::abortRun);
    runs.clear();
    markClosed();
  }

  /** Passes a run whose handlers have finished to the loop. Callable from any thread. */
  void enqueueEnded(LeasedRun run) {
    endedExecutions.add(run);
    if (drainScheduled.compareAndSet(false, true)) {
      context.tryExecute(this::drainEndedExecutions);
    }
  }

  /** Forgets a run whose commits and nack have their results. */
  void onRunEnded(LeasedRun run) {
    runs.remove(run);
    context.getHandlerIsolation().onRunEnded(run);
    pendingCommitCount--;
    // While commits are pending, slots return gradually, so that few outputs wait in memory.
    releaseWithheldSlots(pendingCommitCount == 0 ? withheldSlots.size() : RELEASED_SLOTS_PER_RUN);
    closeIfDrained();
  }

  private void releaseWithheldSlots(int maxCount) {
    if (commitWindow.hasWaitingCommits()) {
      return;
    }
    int excessCommitCount = Math.max(0, pendingCommitCount - settings.maxPendingCommits());
    for (int count = 0; count < maxCount && withheldSlots.size() > excessCommitCount; count++) {
      subscriptions.releaseSlot(withheldSlots.remove());
      subscriptions.scheduleAllocation();
    }
  }

  /** Submits commits and returns their credit in one task, so that both share a frame. */
  private void drainEndedExecutions() {
    drainScheduled.set(false);
    for (LeasedRun run = endedExecutions.poll(); run != null; run = endedExecutions.poll()) {
      RunExecution execution = run.getExecution();
      runLengthEstimator.recordRun(execution.getSucceededCount(), execution.getElapsedNanos());
      if (++pendingCommitCount > settings.maxPendingCommits() || commitWindow.hasWaitingCommits()) {
        withheldSlots.add(run.getOrigin());
      } else {
        subscriptions.releaseSlot(run.getOrigin());
      }
      run.onExecutionEnded();
    }
    subscriptions.setRunLength(runLengthEstimator.getRunLength());
    subscriptions.allocateCredit();
  }

  private void closeIfDrained() {
    if (closing && runs.isEmpty() && !subscriptions.hasOutstandingCredit()) {
      markClosed();
    }
  }
}
