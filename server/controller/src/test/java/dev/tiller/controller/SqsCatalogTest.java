package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ChangeMoveTask;
import dev.tiller.protocol.wire.ChangeMoveTask.Action;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetQueue;
import dev.tiller.protocol.wire.MoveTask;
import dev.tiller.protocol.wire.MoveTask.Status;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.QueueEntry;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.protocol.wire.SqsSettings;
import dev.tiller.protocol.wire.Tag;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqsCatalogTest {
  private final FakeCluster cluster = FakeCluster.startCluster(3, 1);

  @Test
  void changeAndDeletionThatAreDatedBeforeTheLastChangeAreRefused() {
    int queueId = cluster.createQueue("q");
    long lateDateMs = cluster.loop.getWallClockMs();
    cluster.loop.advanceMs(2000);
    // This update changes no value.
    cluster.executeRequest(createUpdate(30_000, cluster.loop.getWallClockMs()));
    ControllerRequest.Builder deletion = FakeCluster.createDeleteRequest("q", queueId);
    deletion.getDeleteQueueBuilder().setRequestDateMs(lateDateMs);

    assertThat(getFailure(createUpdate(5000, lateDateMs)).getDateConflict()).isTrue();
    assertThat(getFailure(deletion).getDateConflict()).isTrue();
    assertThat(getQueue().getQueue().getSettings().getLeaseMs()).isEqualTo(30_000);
  }

  @ParameterizedTest
  @CsvSource({"1000, 0, 0", "30000, 0, 0", "1000, 20000, 2000"})
  void copyOfAChangeDoesNotUndoALaterOne(int leaseMs, long skewMs, long intervalMs) {
    cluster.createQueue("q");
    cluster.executeRequest(createUpdate(30_000, cluster.loop.getWallClockMs()));
    long dateMs = cluster.loop.getWallClockMs() + skewMs;
    cluster.executeRequest(createUpdate(leaseMs, dateMs));
    cluster.loop.advanceMs(intervalMs);
    for (int index = 0; index < 20; index++) {
      cluster.executeRequest(createUpdate(2000 + index, dateMs + intervalMs));
    }

    assertThat(getFailure(createUpdate(leaseMs, dateMs)).getDateConflict()).isTrue();

    cluster.executeRequest(createUpdate(2019, dateMs + intervalMs));
    cluster.executeRequest(createUpdate(leaseMs, dateMs + intervalMs + 1000));
    assertThat(getQueue().getQueue().getSettings().getLeaseMs()).isEqualTo(leaseMs);
  }

  @Test
  void onlyDifferentChangesCountTowardsTheLimitOfOneDate() {
    cluster.createQueue("q");
    long dateMs = cluster.loop.getWallClockMs() + 1000;
    for (int index = 0; index < 128; index++) {
      cluster.executeRequest(createUpdate(1000 + index / 2, dateMs));
    }

    assertThat(getFailure(createUpdate(2000, dateMs)).getDetail()).contains("limit of 64");

    cluster.loop.advanceMs(2000);
    cluster.executeRequest(createUpdate(2000, cluster.loop.getWallClockMs()));
  }

  @Test
  void slowOrFastClockOfOneCallerExcludesNoLaterRequest() {
    long nowMs = cluster.loop.getWallClockMs();
    cluster.executeRequest(createCreation(nowMs - 20_000));
    cluster.executeRequest(createUpdate(1000, nowMs - 20_000));
    cluster.executeRequest(createUpdate(2000, nowMs + 20_000));
    cluster.executeRequest(createUpdate(3000, cluster.loop.getWallClockMs()));

    assertThat(getQueue().getQueue().getSettings().getLeaseMs()).isEqualTo(3000);
  }

  @Test
  void changeUnderAFastClockExcludesNoLaterRequest() {
    cluster.loop.shiftWallClock(3_600_000);
    cluster.createQueue("q");
    cluster.loop.shiftWallClock(-3_600_000);

    cluster.executeRequest(createUpdate(1000, cluster.loop.getWallClockMs()));

    assertThat(getQueue().getQueue().getSettings().getLeaseMs()).isEqualTo(1000);
  }

  @Test
  void lookupOfARecreatedQueueExcludesTheSendsOfItsPredecessor() {
    int queueId = cluster.createQueue("q");
    assertThat(cluster.lookUpQueue(cluster.getBroker(2), "q").getQueue().getMinSendDateMs())
        .isZero();
    long sendDateMs = cluster.loop.getWallClockMs();
    cluster.executeRequest(FakeCluster.createDeleteRequest("q", queueId));
    cluster.loop.advanceMs(5000);
    cluster.createQueue("q");
    cluster.loop.advanceMs(5000);

    assertThat(cluster.lookUpQueue(cluster.getBroker(2), "q").getQueue().getMinSendDateMs())
        .isBetween(sendDateMs + 1000, sendDateMs + 4000);
  }

  @Test
  void deletedNameIsRefusedForOneMinute() {
    cluster.executeRequest(FakeCluster.createDeleteRequest("q", cluster.createQueue("q")));
    cluster.loop.advanceMs(55_000);
    assertThat(getFailure(createCreation(cluster.loop.getWallClockMs())).getDateConflict())
        .isTrue();

    cluster.loop.advanceMs(5000);
    assertThat(
            cluster
                .executeRequest(createCreation(cluster.loop.getWallClockMs()))
                .getQueue()
                .getCreated())
        .isTrue();
  }

  @Test
  void defaultsAndDefaultValuesDoNotConflictWithAnExistingQueue() {
    cluster.createQueue("q");
    ControllerRequest.Builder creation = createCreation(cluster.loop.getWallClockMs());
    creation
        .getPutQueueBuilder()
        .setDefaults(QueueChanges.newBuilder().setMaxAttempts(0))
        .setChanges(QueueChanges.newBuilder().setSqs(SqsSettings.newBuilder().setDelayS(0)));

    assertThat(
            cluster.executeRequest(creation).getQueue().getQueue().getSettings().getMaxAttempts())
        .isEqualTo(10);
  }

  @Test
  void lookupDisclosesOnlyTheSqsSettings() {
    SqsSettings sqs = SqsSettings.newBuilder().setDelayS(5).build();
    cluster.executeRequest(
        FakeCluster.createPutRequest("q", QueueChanges.newBuilder().setSqs(sqs)));

    assertThat(cluster.lookUpQueue(cluster.getBroker(2), "q").getQueue().getSettings())
        .isEqualTo(QueueSettings.newBuilder().setSqs(sqs).build());
  }

  @Test
  void tagsAboveTheSizeLimitChangeNothing() {
    QueueChanges.Builder changes = QueueChanges.newBuilder();
    for (int index = 0; index < 16; index++) {
      changes.addTags(Tag.newBuilder().setKey("k" + index).setValue("v".repeat(256)));
    }
    cluster.createQueue("q");

    assertThat(getFailure(FakeCluster.createPutRequest("q", changes)).getDetail())
        .contains("size of all tags");
    assertThat(getQueue().getTagsList()).isEmpty();
  }

  @Test
  void moveTaskWithoutReportsFailsAndAdmitsTheNextOne() {
    cluster.createQueue("q");
    cluster.executeRequest(createTaskChange(Action.START, createTask(1, 1)));
    assertThat(getFailure(createTaskChange(Action.START, createTask(2, 2))).getCode())
        .isEqualTo(FailureCode.CONFLICT);
    cluster.loop.advanceMs(61_000);
    assertThat(getQueue().getMoveTasks(0).getStatus()).isEqualTo(Status.FAILED);

    cluster.executeRequest(createTaskChange(Action.START, createTask(2, 2)));
    cluster.executeRequest(createTaskChange(Action.REPORT, createTask(1, 1).setMovedCount(5)));

    assertThat(getQueue().getMoveTasksList())
        .map(MoveTask::getStatus)
        .containsExactly(Status.RUNNING, Status.FAILED);
  }

  @Test
  void repeatedStartTakesOverOnlyBeforeTheFirstCursorIsReported() {
    cluster.createQueue("q");
    cluster.executeRequest(createTaskChange(Action.START, createTask(1, 1)));
    cluster.executeRequest(createTaskChange(Action.START, createTask(1, 2)));
    cluster.executeRequest(createTaskChange(Action.REPORT, createTask(1, 2).setCursor("first")));
    cluster.executeRequest(createTaskChange(Action.START, createTask(1, 3)));
    cluster.executeRequest(createTaskChange(Action.REPORT, createTask(1, 1).setCursor("stale")));

    assertThat(getQueue().getMoveTasksList())
        .singleElement()
        .returns(2L, MoveTask::getRunnerId)
        .returns("first", MoveTask::getCursor);
  }

  @Test
  void cancellationAfterARepeatedStartWaitsForTheRunnerThatMovesMessages() {
    cluster.createQueue("q");
    cluster.executeRequest(createTaskChange(Action.START, createTask(1, 1)));
    cluster.executeRequest(createTaskChange(Action.REPORT, createTask(1, 1).setCursor("first")));
    cluster.executeRequest(createTaskChange(Action.START, createTask(1, 2)));
    cluster.executeRequest(createTaskChange(Action.CANCEL, createTask(1, 0)));

    cluster.executeRequest(
        createTaskChange(Action.REPORT, createTask(1, 2).setStatus(Status.CANCELLED)));

    assertThat(getQueue().getMoveTasks(0).getStatus()).isEqualTo(Status.CANCELLING);
  }

  /** Only the runner that may be in a step can report that no more messages move. */
  @Test
  void repeatedStartDoesNotTakeOverACancelledTask() {
    cluster.createQueue("q");
    cluster.executeRequest(createTaskChange(Action.START, createTask(1, 1)));
    cluster.executeRequest(createTaskChange(Action.CANCEL, createTask(1, 0)));

    cluster.executeRequest(createTaskChange(Action.START, createTask(1, 2)));
    cluster.executeRequest(
        createTaskChange(Action.REPORT, createTask(1, 2).setStatus(Status.CANCELLED)));

    assertThat(getQueue().getMoveTasks(0).getStatus()).isEqualTo(Status.CANCELLING);
    cluster.executeRequest(
        createTaskChange(Action.REPORT, createTask(1, 1).setStatus(Status.CANCELLED)));
    assertThat(getQueue().getMoveTasks(0).getStatus()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void moveTaskDoesNotNameAQueueOnWhichTheReaderHasNoRight() {
    cluster.createQueue("q");
    cluster.executeRequest(
        createTaskChange(Action.START, createTask(1, 1).setTargetQueue("hidden")));
    cluster.executeRequest(
        createTaskChange(
            Action.REPORT,
            createTask(1, 1).setStatus(Status.FAILED).setFailureReason("hidden is full")));
    TestPrincipal reader = new TestPrincipal("reader", false, (right, queue) -> queue.equals("q"));

    RecordingCall call =
        cluster.startControllerCall(
            ControllerRequest.newBuilder().setGetQueue(GetQueue.newBuilder().setName("q")), reader);
    cluster.loop.advanceMs(1000);

    assertThat(call.getFinalResponse().toString()).contains("FAILED").doesNotContain("hidden");
    assertThat(getQueue().getMoveTasks(0).getTargetQueue()).isEqualTo("hidden");
  }

  private Failure getFailure(ControllerRequest.Builder request) {
    return cluster.callController(request).getFailure();
  }

  private QueueEntry getQueue() {
    return cluster
        .executeRequest(
            ControllerRequest.newBuilder().setGetQueue(GetQueue.newBuilder().setName("q")))
        .getQueue();
  }

  private static ControllerRequest.Builder createCreation(long dateMs) {
    return ControllerRequest.newBuilder()
        .setPutQueue(
            PutQueue.newBuilder()
                .setName("q")
                .setMode(PutQueue.Mode.CREATE)
                .setRequestDateMs(dateMs));
  }

  private static ControllerRequest.Builder createUpdate(int leaseMs, long dateMs) {
    ControllerRequest.Builder request =
        FakeCluster.createPutRequest("q", QueueChanges.newBuilder().setLeaseMs(leaseMs));
    request.getPutQueueBuilder().setMode(PutQueue.Mode.UPDATE).setRequestDateMs(dateMs);
    return request;
  }

  private static MoveTask.Builder createTask(long taskId, long runnerId) {
    return MoveTask.newBuilder().setTaskId(taskId).setRunnerId(runnerId);
  }

  private static ControllerRequest.Builder createTaskChange(Action action, MoveTask.Builder task) {
    return ControllerRequest.newBuilder()
        .setChangeMoveTask(
            ChangeMoveTask.newBuilder().setQueue("q").setAction(action).setTask(task));
  }
}
