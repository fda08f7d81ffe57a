package dev.tiller.client.internal.worker;

import dev.tiller.client.TillerException;
import dev.tiller.client.Worker;
import dev.tiller.client.WorkerStatus;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.ClosingResource;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.subscription.CreditAccount;
import dev.tiller.client.internal.subscription.SubscriptionListener;
import dev.tiller.client.internal.subscription.SubscriptionSet;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.IntrusiveList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Turns grants into runs and accounts for their handler slots. Owned by the loop, except for {@link
 * #enqueueEnded}.
 */
final class DefaultWorker extends ClosingResource implements Worker, SubscriptionListener {
  private static final int RELEASED_SLOTS_PER_RUN = 3;

  /** Keeps the worker from leasing and returning a message in a loop while its executor refuses. */
  private static final int REJECTION_DELAY_MS = 100;

  private final HandlerIsolation isolation;
  private final WorkerSettings settings;
  private final WorkerListeners listeners;
  private final SubscriptionSet subscriptions;
  private final RunLengthEstimator runLengthEstimator;
  private final CommitWindow commitWindow;
  private final SlowStart slowStart;
  private final ExecutorDelay executorDelay;
  private final IntrusiveList<LeasedRun> runs = new IntrusiveList<>();

  /** Runs whose handlers have finished. Its size is at most the concurrency. */
  private final Queue<LeasedRun> endedExecutions = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean drainScheduled = new AtomicBoolean();

  /** The origins of slots that stay occupied because too many commits are pending or waiting. */
  private final Queue<CreditAccount> withheldSlots = new ArrayDeque<>(1);

  private final List<CompletableFuture<Void>> pendingPauses = new ArrayList<>(0);
  private long startMs;
  private volatile boolean startRefused;
  private int pendingCommitCount;

  private boolean paused;
  private boolean closing;

  DefaultWorker(ClientContext context, HandlerIsolation isolation, WorkerSettings settings) {
    super(context);
    this.isolation = isolation;
    this.settings = settings;
    executorDelay = new ExecutorDelay(context.getLoop());
    listeners =
        new WorkerListeners(context, settings, () -> releaseWithheldSlots(withheldSlots.size()));
    commitWindow =
        new CommitWindow(
            context.getLoop(),
            context.getTuning().commitWindowBytes(),
            () -> releaseWithheldSlots(RELEASED_SLOTS_PER_RUN));
    subscriptions =
        new SubscriptionSet(
            context,
            this,
            SlowStart.getInitialCapacity(settings.concurrency()),
            settings.leaseMs());
    slowStart =
        new SlowStart(
            context.getLoop(), settings.concurrency(), commitWindow, subscriptions::addCapacity);
    runLengthEstimator =
        new RunLengthEstimator(
            context.getTuning().targetRunMs(),
            settings.maxRunLength(),
            context.getTuning().commitWindowBytes());
  }

  HandlerIsolation getIsolation() {
    return isolation;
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

  ExecutorDelay getExecutorDelay() {
    return executorDelay;
  }

  /** Returns a time before all the worker's grants. */
  long getStartMs() {
    return startMs;
  }

  /** Closes a worker whose client has stopped. Call it instead of {@link #startSubscriptions}. */
  void refuseStart() {
    startRefused = true;
    listeners.reportStartFailure(Errors.createClosed("client"));
  }

  void startSubscriptions() {
    startMs = context.getMonotonicMs();
    if (context.getResources().tryRegister(this)) {
      subscriptions.subscribeQueues(settings.queues());
    } else {
      listeners.reportError(null, Errors.createClosed("client"));
      abortWork();
    }
  }

  @Override
  public WorkerStatus getStatus() {
    CompletableFuture<WorkerStatus> status = new CompletableFuture<>();
    return !context.isLoopThread() && context.tryExecute(() -> status.complete(createStatus()))
        ? status.join()
        : createStatus();
  }

  @Override
  public CompletableFuture<Void> pause() {
    CompletableFuture<Void> drained = context.createFuture();
    if (!context.tryExecute(() -> pauseDeliveries(drained))) {
      drained.complete(null);
    }
    return drained;
  }

  @Override
  public void resume() {
    context.tryExecute(
        () -> {
          paused = false;
          subscriptions.setPaused(false);
          completePauses();
        });
  }

  @Override
  public void onGrant(String queue, GrantView grant, CreditAccount origin) {
    LeasedRun run = new LeasedRun(context, this, queue, grant, origin);
    runs.addLast(run);
    slowStart.onGrant();
    if (closing || paused) {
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
    listeners.reportError(null, error);
  }

  @Override
  public void onSubscriptionResponse() {
    checkDrained();
  }

  @Override
  public Stream<LeaseView> streamHeldLeases() {
    return runs.stream().map(LeasedRun::getLease);
  }

  @Override
  public boolean isWorker() {
    return true;
  }

  @Override
  public void startClosing() {
    closing = true;
    subscriptions.cancelAll();
    runs.stream().forEach(LeasedRun::stopHandlers);
    checkDrained();
  }

  @Override
  public void abortWork() {
    closing = true;
    subscriptions.cancelAll();
    commitWindow.discardWaitingCommits();
    runs.stream().forEach(LeasedRun::abortRun);
    runs.clear();
    completePauses();
    markClosed();
  }

  /** Passes a run whose handlers have finished to the loop. Callable from any thread. */
  void enqueueEnded(LeasedRun run) {
    endedExecutions.add(run);
    if (drainScheduled.compareAndSet(false, true)) {
      context.tryExecute(this::drainEndedExecutions);
    }
  }

  /** Lets the next subscription revoke a lease that could not be returned, without an attempt. */
  void onLeaseDropped() {
    subscriptions.invalidateHeldTokens();
  }

  /** See {@link SubscriptionSet#onReturnEnded}. */
  void onReturnEnded(LeaseHandle lease, Response response) {
    subscriptions.onReturnEnded(lease, response);
  }

  /** Forgets a run whose commits and nack have their results. */
  void onRunEnded(LeasedRun run) {
    runs.remove(run);
    isolation.onRunEnded(run);
    pendingCommitCount--;
    // While commits are pending or large, slots return gradually, so that few outputs wait in
    // memory.
    boolean releasesAll = pendingCommitCount == 0 && !commitWindow.wasLastCommitLarge();
    releaseWithheldSlots(releasesAll ? withheldSlots.size() : RELEASED_SLOTS_PER_RUN);
    checkDrained();
  }

  private void releaseWithheldSlots(int maxCount) {
    if (isBackPressured()) {
      return;
    }
    int excessCommitCount = Math.max(0, pendingCommitCount - settings.maxPendingCommits());
    for (int count = 0; count < maxCount && withheldSlots.size() > excessCommitCount; count++) {
      releaseSlot(withheldSlots.remove());
    }
  }

  private void releaseSlot(CreditAccount origin) {
    subscriptions.releaseSlot(origin);
    subscriptions.scheduleAllocation();
  }

  /** Submits commits and returns their credit in one task, so that both share a frame. */
  private void drainEndedExecutions() {
    drainScheduled.set(false);
    for (LeasedRun run = endedExecutions.poll(); run != null; run = endedExecutions.poll()) {
      RunExecution execution = run.getExecution();
      runLengthEstimator.recordRun(
          execution.getSucceededCount(), execution.getElapsedNanos(), execution.getExcessBytes());
      if (++pendingCommitCount > settings.maxPendingCommits() || isBackPressured()) {
        withheldSlots.add(run.getOrigin());
      } else if (execution.getRejection() != null) {
        CreditAccount origin = run.getOrigin();
        context.getLoop().schedule(REJECTION_DELAY_MS, () -> releaseSlot(origin));
      } else {
        subscriptions.releaseSlot(run.getOrigin());
      }
      run.onExecutionEnded();
      slowStart.onHandlerEnded(execution);
    }
    subscriptions.setRunLength(runLengthEstimator.getRunLength(runs.size()));
    subscriptions.allocateCredit();
  }

  private boolean isBackPressured() {
    return commitWindow.hasWaitingCommits() || listeners.isBacklogged();
  }

  private WorkerStatus createStatus() {
    return isClosed() || startRefused
        ? listeners.createStatus(WorkerStatus.State.CLOSED, 0, 0)
        : listeners.createStatus(
            getOpenState(), runs.size() - pendingCommitCount, pendingCommitCount);
  }

  private WorkerStatus.State getOpenState() {
    if (closing) {
      return WorkerStatus.State.CLOSING;
    }
    if (paused) {
      return WorkerStatus.State.PAUSED;
    }
    return subscriptions.isAnswered() && subscriptions.getQueueCount() == settings.queues().size()
        ? WorkerStatus.State.RUNNING
        : WorkerStatus.State.CONNECTING;
  }

  private void pauseDeliveries(CompletableFuture<Void> drained) {
    paused = true;
    pendingPauses.add(drained);
    subscriptions.setPaused(true);
    runs.stream().forEach(LeasedRun::stopHandlers);
    checkDrained();
  }

  private void completePauses() {
    pendingPauses.forEach(drained -> context.executeCallback(() -> drained.complete(null)));
    pendingPauses.clear();
  }

  /** Completes a pause or a close once no message is held and none can arrive. */
  private void checkDrained() {
    if ((closing || paused) && runs.isEmpty() && !subscriptions.hasOutstandingCredit()) {
      completePauses();
      if (closing) {
        markClosed();
      }
    }
  }
}
