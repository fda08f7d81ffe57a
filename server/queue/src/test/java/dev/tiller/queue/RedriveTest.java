package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.RedriveProgress;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RedriveTest {
  private static final int DEAD = BILLING;

  private final TestCluster cluster = new TestCluster(TestCluster.TINY_SIZES, 16 << 20);
  private Principal principal = TestPrincipal.ADMIN;
  private int targetQueueId;

  @BeforeEach
  void configureDeadLettering() {
    for (int queueId : List.of(DISPATCH, AUDIT)) {
      cluster.catalog.editSettings(
          queueId, settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(DEAD));
    }
  }

  @Test
  void messagesThatFailAgainAreMovedOnceInOrderAcrossASplit() {
    List<String> keys = List.of("a", "b", "c", "d", "e", "f");
    keys.forEach(
        key -> cluster.sendMessages(DISPATCH, key, key + 1, key + 2, key + 3, key + 4, key + 5));
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1000);
    List<String> failedBodies = nackMessages(worker);
    List<String> redrivenBodies = new ArrayList<>();

    ShardAdminResponse response = runStep(openCursor());
    assertThat(cluster.splitShard(RouteKeys.ofHash(DEAD, Integer.MIN_VALUE))).isTrue();
    while (response.hasNextCursor()) {
      response = runStep(response.getNextCursor());
      redrivenBodies.addAll(nackMessages(worker));
    }

    assertThat(redrivenBodies).hasSize(30).containsExactlyInAnyOrderElementsOf(failedBodies);
    keys.forEach(
        key -> assertThat(redrivenBodies).filteredOn(body -> body.startsWith(key)).isSorted());
    assertThat(countMessages(DEAD)).isEqualTo(30);
  }

  @Test
  void repeatedStepGetsItsReceiptOnceItsMessagesAreStoredAndNeverMovesMore() {
    deadLetterMessages(DISPATCH, "k", "1", "2", "3", "4", "5");
    AdminCursor cursor = openCursor();
    cluster.getShard(DISPATCH).setReachable(false);
    assertThat(submitStep(cursor).isEnded()).isFalse();
    cluster.failOver(DEAD);

    RecordingCall retry = submitStep(cursor);
    assertThat(retry.isEnded()).isFalse();
    cluster.getShard(DISPATCH).setReachable(true);
    cluster.loop.advanceMs(2000);
    int movedCount = retry.getFinalResponse().getShardAdmin().getRedriveProgress().getMovedCount();
    assertThat(countMessages(DISPATCH)).isEqualTo(movedCount).isBetween(1L, 4L);

    cluster.loop.advanceMs(3 * TestCluster.TIMING.revocationRetentionMs());
    assertThat(cluster.getShard(DEAD).countRows(Tables.REVOCATION)).isZero();
    assertThat(runStep(cursor).getRedriveProgress().getMovedCount()).isZero();
    assertThat(countMessages(DISPATCH)).isEqualTo(movedCount);
  }

  @Test
  void keysThatAreLeasedForbiddenOrWithoutARecordedSourceStayAndTheOthersMove() {
    deadLetterMessages(DISPATCH, "leased", "leased");
    cluster.subscribeWorker(DEAD, 1).takeOnlyGrant();
    deadLetterMessages(AUDIT, "forbidden", "forbidden");
    deadLetterMessages(DISPATCH, "movable", "movable");
    OutgoingMessage.Builder sent = createMessage(DEAD, "sent", "sent").toBuilder();
    sent.addHeadersBuilder().setName("tiller-source-queue").setValue("dispatch");
    cluster.openProducer(DEAD).send(1, sent.build());
    principal = new TestPrincipal("operator", false, (right, queue) -> !queue.equals("audit"));

    List<RedriveProgress> steps = new ArrayList<>();
    ShardAdminResponse response =
        ShardAdminResponse.newBuilder().setNextCursor(openCursor()).build();
    while (response.hasNextCursor()) {
      response = runStep(response.getNextCursor());
      steps.add(response.getRedriveProgress());
    }

    assertThat(steps.stream().mapToLong(RedriveProgress::getSkippedCount).sum()).isEqualTo(3);
    assertThat(steps).anyMatch(RedriveProgress::hasRefusal);
    assertThat(countMessages(AUDIT)).isZero();
    assertThat(cluster.subscribeWorker(DISPATCH, 5).drainMessages()).containsExactly("movable");
  }

  @Test
  void forgedSourceHeaderOfFormat1SelectsNoDestination() {
    cluster.sendMessages(DEAD, "k", "forged");
    MessageRow.Builder header = MessageRow.newBuilder().setNumber(1);
    header.addHeadersBuilder().setName("tiller-source-queue").setValue("dispatch");
    ByteString format1Row = RowCodec.encodeRow(header.build(), ByteString.copyFromUtf8("forged"));
    cluster
        .getShard(DEAD)
        .rows
        .replaceAll((key, value) -> key.table() == Tables.MESSAGE ? format1Row : value);
    cluster.failOver(DEAD);

    RedriveProgress progress = runStep(openCursor()).getRedriveProgress();

    assertThat(countMessages(DISPATCH)).isZero();
    assertThat(countMessages(DEAD)).isEqualTo(1);
    assertThat(progress.getRefusal().getDetail()).contains("needs a target queue");
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.8, 3})
  void repetitionOfAnOldCursorHasTheSameCount(double retentionTimes) {
    deadLetterMessages(DISPATCH, "k", "1", "2", "3", "4", "5");
    AdminCursor start =
        AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(DEAD)).setRedriveId(7).build();
    AdminCursor cursor = runStep(start).getNextCursor();
    long retentionMs = TestCluster.TIMING.revocationRetentionMs();
    cluster.loop.advanceMs((long) (retentionTimes * retentionMs));

    assertThat(runRedrive(cursor)).isEqualTo(5);
    cluster.loop.advanceMs(retentionMs / 2);
    assertThat(runRedrive(cursor)).isEqualTo(5);
    assertThat(countMessages(DISPATCH)).isEqualTo(5);
  }

  @Test
  void repeatedCursorMovesNothingTwiceInLaterShards() {
    List<String> keys = List.of("a", "b", "c", "d", "e", "f", "g", "h");
    keys.forEach(key -> cluster.sendMessages(DISPATCH, key, key));
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1000);
    nackMessages(worker);
    assertThat(cluster.splitShard(RouteKeys.ofHash(DEAD, Integer.MIN_VALUE))).isTrue();
    AdminCursor cursor =
        AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(DEAD)).setRedriveId(7).build();

    assertThat(runRedrive(cursor)).isEqualTo(keys.size());
    assertThat(nackMessages(worker)).hasSameSizeAs(keys);
    cluster.shards.forEach(TestShard::failOver);
    assertThat(runRedrive(cursor)).isEqualTo(keys.size());
    assertThat(countMessages(DISPATCH)).isZero();

    cluster.loop.advanceMs(3 * TestCluster.TIMING.revocationRetentionMs());
    assertThat(cluster.shards).allMatch(shard -> shard.countRows(Tables.REVOCATION) == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldOutputMovesOnlyIfItsCommitIsComplete(boolean complete) {
    cluster.sendMessages(DISPATCH, "k", "input");
    cluster.getShard(TRACKING).setReachable(complete);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.commit(
        worker.takeOnlyGrant(), createMessage(DEAD, "d", "x"), createMessage(TRACKING, "t", "y"));
    cluster.loop.advanceMs(500);
    targetQueueId = AUDIT;

    RecordingCall call = submitStep(openCursor());
    cluster.loop.advanceMs(5500);

    RedriveProgress progress = call.getFinalResponse().getShardAdmin().getRedriveProgress();
    assertThat(progress.getMovedCount()).isEqualTo(complete ? 1 : 0);
    assertThat(progress.hasRefusal()).isEqualTo(!complete);
  }

  @Test
  void stepWithoutMemoryToWaitForAHoldIsRefusedAndSkipsNothing() {
    cluster.sendMessages(DISPATCH, "k", "input");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    RecordingCall commit =
        worker.commit(
            worker.takeOnlyGrant(),
            createMessage(DEAD, "d", "x"),
            createMessage(TRACKING, "t", "y"));
    cluster.loop.advanceMs(500);
    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    targetQueueId = AUDIT;
    AdminCursor cursor = openCursor();
    cluster.getShard(DISPATCH).setReachable(false);

    // The reservations of this many steps would exhaust the memory for deliveries.
    for (int attemptIndex = 0; attemptIndex < 20; attemptIndex++) {
      RecordingCall call = new RecordingCall(createStep(cursor).build(), principal);
      call.refuseWaitReservation();
      cluster.getShard(DEAD).service.onCall(call);
      cluster.loop.advanceMs(50);
      assertThat(TestCluster.getFailureCode(call)).isEqualTo(FailureCode.OVERLOADED);
      assertThat(call.getFinalResponse().getFailure().getDetail()).contains("waiting reads");
    }
    cluster.getShard(DISPATCH).setReachable(true);

    assertThat(runRedrive(cursor)).isEqualTo(1);
  }

  /** No step starts on a full disk, so the disk fills while one reads. */
  @Test
  void redriveReturnsTheAllowanceOfALowDiskReserve() {
    OutgoingMessage output = createMessage(DISPATCH, "k", "x".repeat(70_000));
    cluster.openProducer(DISPATCH).send(1, output);
    cluster.sendMessages(AUDIT, "a", "1", "2");
    TestShard shard = cluster.getShard(DISPATCH);
    targetQueueId = TRACKING;
    AdminCursor start =
        AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH)).build();
    shard.store.pauseReads(
        key -> key.table() == Tables.MESSAGE && key.routeKey() == output.getRouteKey());
    RecordingCall step = submitStep(runStep(start).getNextCursor());
    shard.store.setDiskReserve(DiskReserve.LOW);
    TestWorker upstream = cluster.subscribeWorker(AUDIT, 2);
    upstream.commit(upstream.takeOnlyGrant(), output);
    cluster.loop.advanceMs(500);
    Grant grant = upstream.takeOnlyGrant();
    assertThat(TestCluster.getFailureCode(upstream.commit(grant, output)))
        .isEqualTo(FailureCode.OVERLOADED);

    shard.store.resumeReads();
    cluster.loop.advanceMs(500);

    assertThat(step.getFinalResponse().getShardAdmin().getRedriveProgress().getMovedCount())
        .isEqualTo(1);
    assertThat(upstream.commit(grant, output).getFinalResponse().hasCommit()).isTrue();
  }

  @Test
  void largeMessageDoesNotShrinkTheStepsBeforeIt() {
    cluster.sendMessages(DEAD, "k", "1", "2", "x".repeat(10_000), "4");
    targetQueueId = AUDIT;

    ShardAdminResponse first = runStep(openCursor());
    ShardAdminResponse second = runStep(first.getNextCursor());

    assertThat(first.getRedriveProgress().getMovedCount()).isEqualTo(2);
    assertThat(second.getRedriveProgress().getMovedCount()).isEqualTo(1);
    assertThat(runRedrive(second.getNextCursor())).isEqualTo(1);
    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages())
        .containsExactly("1", "2", "x".repeat(10_000), "4");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, TRACKING})
  void expiredMessagesAreRemovedAndTheOthersAreMoved(int deadLetterQueueId) {
    cluster.catalog.editSettings(
        DEAD, settings -> settings.setDeadLetterQueueId(deadLetterQueueId));
    sendExpiring("first", "expired", 60_000);
    cluster.loop.advanceMs(2000);
    for (String key : List.of("a", "b", "c")) {
      for (int index = 0; index < 5; index++) {
        sendExpiring(key, key + index, index % 2 == 0 ? 60_000 : 0);
      }
    }
    // The next sweep is 13 s away.
    cluster.loop.advanceMs(60_100);
    targetQueueId = AUDIT;

    assertThat(runRedrive(openCursor())).isEqualTo(6);

    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages())
        .containsExactlyInAnyOrder("a1", "a3", "b1", "b3", "c1", "c3");
    assertThat(countMessages(DEAD)).isZero();
    assertThat(countMessages(TRACKING)).isEqualTo(deadLetterQueueId == 0 ? 0 : 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {9000, 10_100})
  void movedMessageKeepsTheRestOfItsOwnTtl(int ageMs) {
    long startMs = cluster.loop.getMonotonicMs();
    sendExpiring("k", "m", 10_000);
    cluster.loop.advanceMs(5000);
    targetQueueId = TRACKING;
    assertThat(runRedrive(openCursor())).isEqualTo(1);

    cluster.loop.advanceMs(startMs + ageMs - cluster.loop.getMonotonicMs());

    assertThat(cluster.subscribeWorker(TRACKING, 1).drainMessages())
        .hasSize(ageMs < 10_000 ? 1 : 0);
  }

  private void sendExpiring(String key, String body, long ttlMs) {
    OutgoingMessage.Builder message = TestCluster.createMessage(DEAD, key, body).toBuilder();
    message.getOptionsBuilder().setTtlMs(ttlMs);
    assertThat(cluster.openProducer(DEAD).send(1, message.build()).getFinalResponse().hasSend())
        .isTrue();
  }

  private int runRedrive(AdminCursor cursor) {
    int movedCount = 0;
    ShardAdminResponse response = ShardAdminResponse.newBuilder().setNextCursor(cursor).build();
    while (response.hasNextCursor()) {
      response = runStep(response.getNextCursor());
      movedCount += response.getRedriveProgress().getMovedCount();
    }
    return movedCount;
  }

  private void deadLetterMessages(int queueId, String key, String... bodies) {
    cluster.sendMessages(queueId, key, bodies);
    nackMessages(cluster.subscribeWorker(queueId, bodies.length));
  }

  private List<String> nackMessages(TestWorker worker) {
    List<String> bodies = new ArrayList<>();
    for (List<Grant> grants = worker.takeGrants();
        !grants.isEmpty();
        grants = worker.takeGrants()) {
      bodies.addAll(TestWorker.getBodies(grants));
      grants.forEach(worker::nack);
      cluster.loop.advanceMs(500);
    }
    return bodies;
  }

  private long countMessages(int queueId) {
    return cluster.sumStatistic(queueId, ShardQueueStats::getReadyCount);
  }

  private AdminCursor openCursor() {
    return runStep(AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(DEAD)).build())
        .getNextCursor();
  }

  private ShardAdminResponse runStep(AdminCursor cursor) {
    RecordingCall call = submitStep(cursor);
    cluster.loop.advanceMs(500);
    assertThat(call.getFinalResponse().hasFailure()).isFalse();
    return call.getFinalResponse().getShardAdmin();
  }

  private RecordingCall submitStep(AdminCursor cursor) {
    return cluster.submitRequest(cursor.getRouteKey(), createStep(cursor), principal);
  }

  private Request.Builder createStep(AdminCursor cursor) {
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder()
            .setCursor(cursor)
            .setRedriveMessages(RedriveMessages.newBuilder().setTargetQueueId(targetQueueId));
    return Request.newBuilder().setShardAdmin(request);
  }
}
