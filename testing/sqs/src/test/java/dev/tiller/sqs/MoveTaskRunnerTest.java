package dev.tiller.sqs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.protocol.wire.MoveTask;
import dev.tiller.protocol.wire.MoveTask.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Runs a move task against scripted results of its steps and reports. */
class MoveTaskRunnerTest {
  private static final long RUNNER_ID = 1;

  private final List<RedriveOptions> steps = new ArrayList<>();
  private final List<MoveTask> reports = new ArrayList<>();

  @Test
  void runnerThatIsReplacedBeforeItsFirstReportMovesNothing() {
    runTask(record -> record.setRunnerId(RUNNER_ID + 1), new RedriveResult(0, 0, "first", null));

    assertThat(steps).map(RedriveOptions::maxCount).containsExactly(0L);
  }

  @Test
  void cancellationWaitsForTheOutcomeOfAStepThatHasTimedOut() {
    runTask(
        record ->
            steps.size() > 1 && record.getStatus() == Status.RUNNING
                ? record.setStatus(Status.CANCELLING)
                : record,
        new RedriveResult(0, 0, "first", null),
        new RedriveResult(3, 0, "second", new TillerException(ErrorCode.OUTCOME_UNKNOWN, "")),
        new RedriveResult(0, 0, "second", new TillerException(ErrorCode.UNAVAILABLE, "")),
        new RedriveResult(5, 0, "third", null));

    assertThat(steps)
        .map(RedriveOptions::cursor)
        .containsExactly(null, "first", "second", "second");
    assertThat(steps).map(RedriveOptions::maxCount).containsExactly(0L, Long.MAX_VALUE, 1L, 1L);
    assertThat(reports)
        .last()
        .returns(Status.CANCELLED, MoveTask::getStatus)
        .returns(8L, MoveTask::getMovedCount);
  }

  /** {@code controller} turns each report into the task's record. */
  private void runTask(UnaryOperator<MoveTask.Builder> controller, RedriveResult... results) {
    new MoveTaskRunner(
            options -> {
              steps.add(options);
              return completedFuture(results[Math.min(steps.size(), results.length) - 1]);
            },
            report -> {
              reports.add(report.build());
              return completedFuture(controller.apply(report.clone()).build());
            },
            RUNNER_ID)
        .runTask(MoveTask.newBuilder().setRunnerId(RUNNER_ID).build())
        .join();
  }
}
