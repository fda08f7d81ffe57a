package dev.tiller.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.protocol.wire.ChangeMoveTask;
import dev.tiller.protocol.wire.MoveTask;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The actions on message move tasks. The catalog has their records, so any broker answers. */
final class MoveTaskActions {
  private static final int MAX_RUNNER_COUNT = 32;
  private static final int MAX_MESSAGES_PER_S = 500;
  private static final int MAX_RESULT_COUNT = 10;
  private static final Pattern HANDLE = Pattern.compile("([0-9a-f]{1,16}):(.+)");
  private static final Map<ErrorCode, SqsError> ERRORS =
      Map.of(ErrorCode.QUEUE_NOT_FOUND, SqsError.RESOURCE_NOT_FOUND);

  private final ApiRouter api;
  private final Semaphore runnerPermits = new Semaphore(MAX_RUNNER_COUNT);

  MoveTaskActions(ApiRouter api) {
    this.api = api;
  }

  CompletableFuture<?> startTask(SqsRequest request) {
    Parameters parameters =
        request
            .parameters()
            .allowOnly("SourceArn", "DestinationArn", "MaxNumberOfMessagesPerSecond");
    String source = QueueNames.parseArn("SourceArn", parameters.getText("SourceArn"));
    String targetArn = requireNonNullElse(parameters.findText("DestinationArn"), "");
    String target = targetArn.isEmpty() ? "" : QueueNames.parseArn("DestinationArn", targetArn);
    Integer rate = parameters.findInteger("MaxNumberOfMessagesPerSecond", 1, MAX_MESSAGES_PER_S);
    // This refuses a late copy, which would move the messages that have failed since.
    request.getAdminDateMs();
    MoveTask.Builder task =
        MoveTask.newBuilder()
            .setTaskId(
                UUID.nameUUIDFromBytes(request.chooseCopyId(target + " " + rate).getBytes(UTF_8))
                    .getLeastSignificantBits())
            .setRunnerId(ThreadLocalRandom.current().nextLong())
            .setTargetQueue(target)
            .setMaxMessagesPerS(requireNonNullElse(rate, 0));
    if (!runnerPermits.tryAcquire()) {
      throw SqsError.REQUEST_THROTTLED.createException(
          "the broker already runs its limit of %d move tasks", MAX_RUNNER_COUNT);
    }
    CompletableFuture<MoveTask> start =
        request
            .getCalls()
            .lookUpQueue(target.isEmpty() ? source : target)
            .thenCompose(unused -> request.http().getMessageAdmin().getQueueStats(source))
            .thenCompose(
                stats ->
                    MoveTaskRunner.changeTask(
                        request.getCalls(),
                        source,
                        ChangeMoveTask.Action.START,
                        task.setInitialMessageCount(stats.ready())))
            .whenComplete(
                (started, failure) -> {
                  if (failure == null) {
                    runTask(request, source, task.getRunnerId(), started);
                  } else {
                    runnerPermits.release();
                  }
                });
    CompletableFuture<?> reply =
        SqsException.mapErrors(start, ERRORS)
            .thenApply(
                started -> {
                  if (request.isIdentifiedByDate() && started.getRunnerId() != task.getRunnerId()) {
                    throw SqsError.REQUEST_SUPERSEDED.createException(
                        "the request may be a copy of an equal one with the same date");
                  }
                  return Map.of("TaskHandle", formatHandle(source, started));
                });
    return SqsException.delayIfSuperseded(reply, SqsRequest.DATE_RESOLUTION_MS);
  }

  static CompletableFuture<?> cancelTask(SqsRequest request) {
    String handle = request.parameters().allowOnly("TaskHandle").getText("TaskHandle");
    Matcher parts = HANDLE.matcher(handle);
    if (!parts.matches()) {
      throw SqsError.RESOURCE_NOT_FOUND.createException("TaskHandle is malformed");
    }
    return SqsException.mapErrors(
            MoveTaskRunner.changeTask(
                request.getCalls(),
                parts.group(2),
                ChangeMoveTask.Action.CANCEL,
                MoveTask.newBuilder().setTaskId(Long.parseUnsignedLong(parts.group(1), 16))),
            ERRORS)
        .thenApply(
            task -> {
              if (task.getStatus() == MoveTask.Status.COMPLETED
                  || task.getStatus() == MoveTask.Status.FAILED) {
                throw SqsError.UNSUPPORTED_OPERATION.createException(
                    "the task has already ended with the status %s", task.getStatus());
              }
              return Map.of("ApproximateNumberOfMessagesMoved", task.getMovedCount());
            });
  }

  static CompletableFuture<?> listTasks(SqsRequest request) {
    Parameters parameters = request.parameters().allowOnly("SourceArn", "MaxResults");
    String source = QueueNames.parseArn("SourceArn", parameters.getText("SourceArn"));
    int maxCount = requireNonNullElse(parameters.findInteger("MaxResults", 1, MAX_RESULT_COUNT), 1);
    return SqsException.mapErrors(request.readQueue(source), ERRORS)
        .thenApply(
            entry ->
                Map.of(
                    "Results",
                    entry.getMoveTasksList().stream()
                        .limit(maxCount)
                        .map(task -> formatTask(request, source, task))
                        .toList()));
  }

  private void runTask(SqsRequest request, String source, long runnerId, MoveTask task) {
    api.startBackgroundWork(
        request.http(),
        client ->
            new MoveTaskRunner(client, source, runnerId)
                .runTask(task)
                .whenComplete((unused, failure) -> runnerPermits.release()));
  }

  private static String formatHandle(String source, MoveTask task) {
    return Long.toHexString(task.getTaskId()) + ":" + source;
  }

  private static ObjectNode formatTask(SqsRequest request, String source, MoveTask task) {
    ObjectNode object =
        JsonOutput.createObject()
            .put("Status", task.getStatus().name())
            .put("SourceArn", request.formatArn(source))
            .put("ApproximateNumberOfMessagesMoved", task.getMovedCount())
            .put("ApproximateNumberOfMessagesToMove", task.getInitialMessageCount())
            .put("StartedTimestamp", task.getStartedAtMs());
    if (task.getStatus() == MoveTask.Status.RUNNING) {
      object.put("TaskHandle", formatHandle(source, task));
    }
    if (!task.getTargetQueue().isEmpty()) {
      object.put("DestinationArn", request.formatArn(task.getTargetQueue()));
    }
    if (task.getMaxMessagesPerS() > 0) {
      object.put("MaxNumberOfMessagesPerSecond", task.getMaxMessagesPerS());
    }
    if (!task.getFailureReason().isEmpty()) {
      object.put("FailureReason", task.getFailureReason());
    }
    return object;
  }
}
