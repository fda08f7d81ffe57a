package dev.tiller.sqs;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.client.proxy.ProtocolCalls;
import dev.tiller.protocol.wire.ChangeMoveTask;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.MoveTask;
import dev.tiller.protocol.wire.MoveTask.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one move task as a redrive, and reports to the catalog after each step. The report's answer
 * says whether the task was cancelled or has passed to another runner. Steps do not overlap.
 *
 * <p>The first step only obtains a cursor. Its report keeps the task from passing to another
 * runner, so at most one runner moves messages.
 */
final class MoveTaskRunner {
  private static final long STEP_INTERVAL_MS = 1000;

  /** A redrive starts no request in the second half of its timeout. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(6);

  private static final int MAX_CONSECUTIVE_FAILURES = 8;

  private final Function<RedriveOptions, CompletableFuture<RedriveResult>> redrive;
  private final Function<MoveTask.Builder, CompletableFuture<MoveTask>> reporter;
  private final long runnerId;
  private final MoveTask.Builder progress = MoveTask.newBuilder();
  private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
  private int stepFailureCount;
  private int reportFailureCount;
  private String skipReason = "another consumer had received them";

  /** The cursor of the last request that had an unknown outcome, and may thus still run. */
  private @Nullable String unresolvedCursor;

  MoveTaskRunner(TillerClient client, String source, long runnerId) {
    this(
        options ->
            client.getAdminClient().getMessageAdmin().redriveMessages(source, options, count -> {}),
        task -> changeTask(new ProtocolCalls(client), source, ChangeMoveTask.Action.REPORT, task),
        runnerId);
  }

  MoveTaskRunner(
      Function<RedriveOptions, CompletableFuture<RedriveResult>> redrive,
      Function<MoveTask.Builder, CompletableFuture<MoveTask>> reporter,
      long runnerId) {
    this.redrive = redrive;
    this.reporter = reporter;
    this.runnerId = runnerId;
  }

  /** Changes the record of a task, and returns it as it is afterwards. */
  static CompletableFuture<MoveTask> changeTask(
      ProtocolCalls calls, String source, ChangeMoveTask.Action action, MoveTask.Builder task) {
    ChangeMoveTask change =
        ChangeMoveTask.newBuilder().setQueue(source).setAction(action).setTask(task).build();
    return calls
        .writeController(ControllerRequest.newBuilder().setChangeMoveTask(change))
        .thenApply(
            response ->
                response.getQueue().getMoveTasksList().stream()
                    .filter(recorded -> recorded.getTaskId() == change.getTask().getTaskId())
                    .findFirst()
                    .orElseThrow());
  }

  /** Continues {@code task} from its cursor. The future completes when this runner has stopped. */
  CompletableFuture<?> runTask(MoveTask task) {
    progress.mergeFrom(task);
    if (task.getSkippedCount() > 0) {
      skipReason = "they had no usable destination, or another consumer had received them";
    }
    onRecord(task, 0);
    return ended;
  }

  private void onRecord(MoveTask record, long delayMs) {
    Status status = record.getStatus();
    if (record.getRunnerId() != runnerId
        || (status != Status.RUNNING && status != Status.CANCELLING)) {
      ended.complete(null);
    } else if (status == Status.RUNNING) {
      int rate = progress.getMaxMessagesPerS();
      long maxCount = rate == 0 ? Long.MAX_VALUE : rate;
      schedule(delayMs, () -> runStep(progress.getCursor().isEmpty() ? 0 : maxCount));
    } else if (progress.getCursor().equals(unresolvedCursor)) {
      // The repetition gets that request's receipt, or stores one that makes it a duplicate.
      schedule(delayMs, () -> runStep(1));
    } else {
      progress.setStatus(Status.CANCELLED);
      sendReport(0);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles every outcome.
  private void runStep(long maxCount) {
    boolean isRateLimited = maxCount > 0 && progress.getMaxMessagesPerS() > 0;
    RedriveOptions options =
        new RedriveOptions(
            progress.getTargetQueue().isEmpty() ? null : progress.getTargetQueue(),
            maxCount,
            progress.getCursor().isEmpty() ? null : progress.getCursor(),
            STEP_TIMEOUT);
    redrive
        .apply(options)
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                recordStep(result);
              } else {
                recordFailure(SqsException.fromFailure(failure));
              }
              sendReport(isRateLimited || stepFailureCount > 0 ? STEP_INTERVAL_MS : 0);
            });
  }

  private void recordStep(RedriveResult result) {
    progress.setMovedCount(progress.getMovedCount() + result.movedCount());
    long skippedCount = progress.getSkippedCount() + result.skippedCount();
    progress.setSkippedCount(skippedCount);
    SqsException failure =
        result.failure() == null ? null : SqsException.fromFailure(result.failure());
    String cursor = result.cursor();
    if (cursor != null) {
      progress.setCursor(cursor);
    }
    if (failure != null && (isTransient(failure) || result.skippedCount() == 0)) {
      recordFailure(failure);
      return;
    }
    stepFailureCount = 0;
    if (failure != null) {
      skipReason = failure.getMessage();
    }
    if (cursor == null && skippedCount == 0) {
      progress.setStatus(Status.COMPLETED);
    } else if (cursor == null) {
      progress
          .setStatus(Status.FAILED)
          .setFailureReason("%d messages were not moved: %s".formatted(skippedCount, skipReason));
    }
  }

  private void recordFailure(SqsException failure) {
    if (failure.getError() == SqsError.INTERNAL_FAILURE && !progress.getCursor().isEmpty()) {
      unresolvedCursor = progress.getCursor();
    }
    if (!isTransient(failure) || ++stepFailureCount == MAX_CONSECUTIVE_FAILURES) {
      progress.setStatus(Status.FAILED).setFailureReason(failure.getMessage());
    }
  }

  /** If no report succeeds, the controller marks the task as failed after its timeout. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles every outcome.
  private void sendReport(long nextStepDelayMs) {
    reporter
        .apply(progress)
        .whenComplete(
            (record, failure) -> {
              if (failure == null) {
                reportFailureCount = 0;
                onRecord(record, nextStepDelayMs);
              } else if (isTransient(SqsException.fromFailure(failure))
                  && ++reportFailureCount < MAX_CONSECUTIVE_FAILURES) {
                schedule(STEP_INTERVAL_MS, () -> sendReport(0));
              } else {
                ended.completeExceptionally(failure);
              }
            });
  }

  private static boolean isTransient(SqsException failure) {
    return failure.getError().getStatus() >= 500
        || failure.getError() == SqsError.REQUEST_THROTTLED;
  }

  private static void schedule(long delayMs, Runnable task) {
    CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run).execute(task);
  }
}
