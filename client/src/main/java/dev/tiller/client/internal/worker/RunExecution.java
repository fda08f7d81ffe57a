package dev.tiller.client.internal.worker;

import dev.tiller.client.internal.lease.GrantedMessage;
import dev.tiller.protocol.WorkCost;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Calls the handler for the messages of one grant in order, passing the state along, until one does
 * not commit. One handler thread at a time runs it. The loop may read the finished transactions and
 * set the deadline.
 */
final class RunExecution {
  /**
   * The task that an executor holds. Whoever first takes its execution runs or ends it, so a task
   * that was withdrawn does nothing and retains no message.
   */
  private static final class Submission implements Runnable {
    private final AtomicReference<@Nullable RunExecution> execution;

    /** The application's executor has returned from {@code execute}. */
    volatile boolean accepted;

    Submission(RunExecution execution) {
      this.execution = new AtomicReference<>(execution);
    }

    @Override
    public void run() {
      RunExecution taken = execution.getAndSet(null);
      if (taken != null) {
        taken.callHandlers();
      }
    }

    boolean isWaiting() {
      return execution.get() != null;
    }

    void withdrawTask(@Nullable Throwable rejection) {
      RunExecution taken = execution.getAndSet(null);
      if (taken != null) {
        taken.rejection = rejection;
        taken.endExecution();
      }
    }

    void submitTask(Executor executor, Runnable task) {
      try {
        executor.execute(task);
      } catch (Throwable failure) {
        withdrawTask(failure);
      }
    }
  }

  private final WorkerSettings settings;
  private final EventLoop loop;
  private final ExecutorDelay executorDelay;
  private final String queue;
  private final GrantView grant;
  private final long maxExcessBytes;
  private final Runnable endListener;
  private final StagedTransaction[] transactions;

  /** Publishes the transactions below it, which have all decided to commit. */
  private volatile int succeededCount;

  /** No handler starts at or after this time. */
  private volatile long startDeadlineMs = Long.MAX_VALUE;

  private @Nullable SharedBuffer state;
  private @Nullable StagedTransaction unsuccessfulTransaction;
  private @Nullable Submission submission;
  private @Nullable Throwable rejection;
  private long submittedMs;
  private long startedAtNanos;
  private long elapsedNanos;
  private long excessBytes;

  /**
   * Creates an execution that runs {@code endListener} once, on any thread. It starts no handler
   * once {@link #getExcessBytes} has reached {@code maxExcessBytes}.
   */
  RunExecution(
      WorkerSettings settings,
      EventLoop loop,
      ExecutorDelay executorDelay,
      String queue,
      GrantView grant,
      long maxExcessBytes,
      Runnable endListener) {
    this.settings = settings;
    this.loop = loop;
    this.executorDelay = executorDelay;
    this.queue = queue;
    this.grant = grant;
    this.maxExcessBytes = maxExcessBytes;
    this.endListener = endListener;
    transactions = new StagedTransaction[grant.messages().size()];
    state = grant.state();
  }

  /** Passes the remaining messages to the handler executor. Call it on the loop. */
  void submitToExecutor() {
    Submission task = new Submission(this);
    submission = task;
    Executor applicationExecutor = settings.applicationExecutor();
    if (applicationExecutor == null) {
      task.submitTask(settings.executor(), task);
    } else {
      submittedMs = loop.getMonotonicMs();
      Runnable measuredTask = executorDelay.wrapTask(task, submittedMs);
      // Its execute may block or run the task, neither of which the loop can afford.
      task.submitTask(
          settings.executor(),
          () -> {
            task.submitTask(applicationExecutor, measuredTask);
            task.accepted = true;
          });
    }
  }

  /** Returns whether the application's executor has accepted the task and is late to start it. */
  boolean isOverdueInExecutor() {
    return submission != null
        && submission.accepted
        && submission.isWaiting()
        && executorDelay.isOverdue(submittedMs);
  }

  /** Starts no other handler. It ends at once if it waits for an executor. Call it on the loop. */
  void stopHandlers() {
    startDeadlineMs = Long.MIN_VALUE;
    if (submission != null) {
      submission.withdrawTask(null);
    }
  }

  void setStartDeadlineMs(long deadlineMs) {
    startDeadlineMs = deadlineMs;
  }

  int getSucceededCount() {
    return succeededCount;
  }

  /** Returns a transaction below {@link #getSucceededCount}. */
  StagedTransaction getTransaction(int index) {
    return transactions[index];
  }

  /** After the end, returns the transaction that did not decide to commit, if any. */
  @Nullable StagedTransaction getUnsuccessfulTransaction() {
    return unsuccessfulTransaction;
  }

  /** After the end, returns the executor's refusal to run a handler, if any. */
  @Nullable Throwable getRejection() {
    return rejection;
  }

  /** After the end, returns the time from the start of the first handler to the end of the last. */
  long getElapsedNanos() {
    return elapsedNanos;
  }

  /**
   * After the end, returns the cost of the staged outputs less that of their messages. States do
   * not count, since a commit has only the last one.
   */
  long getExcessBytes() {
    return excessBytes;
  }

  private void callHandlers() {
    if (succeededCount == 0) {
      startedAtNanos = loop.getMonotonicNanos();
    }
    while (mayStartHandler()) {
      if (!callHandler()) {
        return;
      }
    }
    endExecution();
  }

  private boolean mayStartHandler() {
    return succeededCount < transactions.length
        && unsuccessfulTransaction == null
        && excessBytes < maxExcessBytes
        && loop.getMonotonicMs() < startDeadlineMs;
  }

  /** Returns true if the handler has finished. Otherwise its completion resumes the execution. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private boolean callHandler() {
    StagedTransaction transaction =
        new StagedTransaction(
            new GrantedMessage(queue, grant, succeededCount),
            grant.lease(),
            state,
            settings.interceptor());
    CompletionStage<?> stage;
    try {
      stage = settings.handler().handle(transaction.getMessage(), transaction);
      Objects.requireNonNull(stage, "the handler returned null instead of a CompletionStage");
    } catch (Throwable error) {
      recordResult(transaction, error);
      return true;
    } finally {
      // A handler that leaves its interrupt status set must not interrupt the thread's next one.
      Thread.interrupted();
    }
    // Whichever of this thread and the completion comes second continues, so that a run of stages
    // that are already complete loops instead of recursing.
    AtomicBoolean otherHasArrived = new AtomicBoolean();
    try {
      stage.whenComplete(
          (result, error) -> {
            recordResult(transaction, error);
            if (otherHasArrived.getAndSet(true)) {
              resumeExecution();
            }
          });
    } catch (Throwable error) {
      recordResult(transaction, error);
      return true;
    }
    return otherHasArrived.getAndSet(true);
  }

  private void recordResult(StagedTransaction transaction, @Nullable Throwable error) {
    transaction.seal(error);
    if (transaction.getDecision() == StagedTransaction.Decision.COMMIT) {
      int index = succeededCount;
      state = transaction.getFinalState();
      excessBytes +=
          WorkCost.computeCost(transaction.getOutputCount(), transaction.getOutputBytes())
              - WorkCost.computeCost(1, grant.messages().get(index).content().getSizeBytes());
      transactions[index] = transaction;
      succeededCount = index + 1;
    } else {
      unsuccessfulTransaction = transaction;
    }
  }

  /** Goes through the loop, so that an inline executor never runs on the completing thread. */
  private void resumeExecution() {
    if (mayStartHandler()) {
      loop.execute(this::submitToExecutor);
    } else {
      endExecution();
    }
  }

  private void endExecution() {
    elapsedNanos = loop.getMonotonicNanos() - startedAtNanos;
    endListener.run();
  }
}
