package dev.tiller.controller.service;

import dev.tiller.controller.RefusalException;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.ChangeMoveTask;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.MoveTask;
import dev.tiller.protocol.wire.MoveTask.Status;
import dev.tiller.shard.Principal;
import java.util.ArrayList;
import java.util.List;

/** Changes the records of a queue's latest {@link MoveTask}s, of which the newest is the first. */
final class MoveTasks {
  private static final int MAX_TASK_COUNT = 10;
  private static final int MAX_REASON_LENGTH = 256;
  private static final int MAX_CURSOR_LENGTH = 2048;

  /** A task without a report for this long has lost its gateway. */
  private static final long REPORT_TIMEOUT_MS = 60_000;

  private MoveTasks() {}

  /** Returns {@code tasks} as of {@code nowMs}. */
  static List<MoveTask> expireTasks(List<MoveTask> tasks, long nowMs) {
    return tasks.stream()
        .map(
            task ->
                isActive(task.getStatus()) && nowMs - task.getReportedAtMs() > REPORT_TIMEOUT_MS
                    ? task.toBuilder()
                        .setStatus(Status.FAILED)
                        .setFailureReason("the broker that ran the task has stopped reporting")
                        .clearCursor()
                        .build()
                    : task)
        .toList();
  }

  /** Omits a target on which {@code reader} has no right, and a reason that may name one. */
  static MoveTask redactTask(MoveTask task, Principal reader, String source) {
    if (!task.getTargetQueue().isEmpty() && !reader.canSeeQueue(task.getTargetQueue())) {
      return task.toBuilder().clearTargetQueue().clearFailureReason().build();
    }
    // A consumer sees the queues in which the messages failed.
    return reader.hasRight(Principal.Right.CONSUME, source)
        ? task
        : task.toBuilder().clearFailureReason().build();
  }

  /** Returns the tasks after {@code request}, or throws its refusal. */
  static List<MoveTask> changeTasks(List<MoveTask> current, ChangeMoveTask request, long nowMs) {
    List<MoveTask> tasks = new ArrayList<>(expireTasks(current, nowMs));
    MoveTask given = request.getTask();
    int index = tasks.stream().map(MoveTask::getTaskId).toList().indexOf(given.getTaskId());
    if (index >= 0) {
      tasks.set(index, changeTask(tasks.get(index), request, nowMs));
      return tasks;
    }
    if (request.getAction() != ChangeMoveTask.Action.START) {
      throw new RefusalException(
          FailureCode.NOT_FOUND, "queue \"" + request.getQueue() + "\" has no such move task");
    }
    if (!tasks.isEmpty() && isActive(tasks.get(0).getStatus())) {
      throw new RefusalException(
          FailureCode.CONFLICT, "queue \"" + request.getQueue() + "\" has an active move task");
    }
    if (!given.getTargetQueue().isEmpty()) {
      RefusalException.throwIfPresent(Validation.checkName("queue", given.getTargetQueue()));
    }
    tasks.add(
        0,
        MoveTask.newBuilder()
            .setTaskId(given.getTaskId())
            .setRunnerId(given.getRunnerId())
            .setTargetQueue(given.getTargetQueue())
            .setMaxMessagesPerS(given.getMaxMessagesPerS())
            .setInitialMessageCount(given.getInitialMessageCount())
            .setStartedAtMs(nowMs)
            .setReportedAtMs(nowMs)
            .build());
    return tasks.subList(0, Math.min(tasks.size(), MAX_TASK_COUNT));
  }

  private static MoveTask changeTask(MoveTask task, ChangeMoveTask request, long nowMs) {
    if (!isActive(task.getStatus())) {
      return task;
    }
    MoveTask given = request.getTask();
    return switch (request.getAction()) {
      // The gateway of an earlier attempt may never have learned that the task exists.
      // A runner moves messages once it has reported a cursor, and only it knows when they stop.
      case START ->
          task.getStatus() == Status.CANCELLING || !task.getCursor().isEmpty()
              ? task
              : task.toBuilder().setRunnerId(given.getRunnerId()).setReportedAtMs(nowMs).build();
      case REPORT ->
          given.getRunnerId() == task.getRunnerId() && given.getMovedCount() >= task.getMovedCount()
              ? applyReport(task, given, nowMs)
              : task;
      case CANCEL -> task.toBuilder().setStatus(Status.CANCELLING).build();
      case UNRECOGNIZED ->
          throw new RefusalException(
              FailureCode.INVALID_REQUEST, "action " + request.getActionValue() + " is unknown");
    };
  }

  private static MoveTask applyReport(MoveTask task, MoveTask report, long nowMs) {
    RefusalException.throwIfPresent(
        Validation.checkRange(
            "the length of cursor", report.getCursor().length(), 0, MAX_CURSOR_LENGTH));
    MoveTask.Builder changed =
        task.toBuilder()
            .setMovedCount(report.getMovedCount())
            .setSkippedCount(report.getSkippedCount())
            .setReportedAtMs(nowMs);
    if (isActive(report.getStatus())) {
      return changed.setCursor(report.getCursor()).build();
    }
    String reason = report.getFailureReason();
    return changed
        .setStatusValue(report.getStatusValue())
        .setFailureReason(reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)))
        .clearCursor()
        .build();
  }

  private static boolean isActive(Status status) {
    return status == Status.RUNNING || status == Status.CANCELLING;
  }
}
