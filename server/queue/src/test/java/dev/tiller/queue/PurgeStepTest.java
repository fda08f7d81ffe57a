package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.TicketIssuer;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The steps of a purge that arrive late, are repeated, or wait. */
class PurgeStepTest extends PreparedCommitFixture {
  private static final long QUEUE_START = RouteKeys.getQueueStart(DISPATCH);

  @Test
  void stepOfAnAbandonedPurgeIsRefusedAfterAnotherPurge() {
    Request.Builder step = prepareStep(/* forKeys= */ true);
    cluster.callAdmin(QUEUE_START, createPurge());
    cluster.sendMessages(DISPATCH, "k", "later");

    assertThat(getFailureCode(submitOnce(step))).isEqualTo(FailureCode.STALE_TICKET);
    assertThat(worker.drainMessages()).containsExactly("later");
  }

  @Test
  void ticketExpiresAndEndsWithItsLeader() {
    Request.Builder expired = prepareStep(/* forKeys= */ true);
    cluster.loop.advanceMs(TicketIssuer.VALIDITY_MS);
    assertThat(getFailureCode(submitOnce(expired))).isEqualTo(FailureCode.STALE_TICKET);

    Request.Builder step = prepareStep(/* forKeys= */ true);
    cluster.failOver(DISPATCH);
    assertThat(getFailureCode(submitOnce(step))).isEqualTo(FailureCode.STALE_TICKET);
  }

  @Test
  void lateStepWithAValidTicketDeletesOnlyTheMessagesThatPrecedeItsCursor() {
    cluster.sendMessages(DISPATCH, "k", "earlier", "earlier");
    worker.takeOnlyGrant();
    Request.Builder step = prepareStep(/* forKeys= */ true);
    cluster.sendMessages(DISPATCH, "k", "later");
    cluster.sendMessages(DISPATCH, "other", "later");

    ShardAdminResponse response = submitOnce(step).getFinalResponse().getShardAdmin();

    assertThat(response.getPurgedCount()).isEqualTo(2);
    assertThat(response.hasNextCursor()).isFalse();
    assertThat(worker.drainMessages()).containsExactly("later", "later");
  }

  @Test
  void lateStepKeepsLaterDelayedMessages() {
    // A queue's first purge spends this step on the delayed messages of data format 1.
    cluster.callAdmin(QUEUE_START, createPurge());
    cluster.sendToKeys(DISPATCH, "earlier", 2, 60_000);
    Request.Builder step = prepareStep(/* forKeys= */ false);
    cluster.sendToKeys(DISPATCH, "later", 3, 60_000);

    assertThat(submitOnce(step).getFinalResponse().getShardAdmin().getPurgedCount()).isEqualTo(2);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount)).isEqualTo(3);
  }

  @Test
  void stepThatWaitsForAnotherShardTimesOutAndCanBeRepeated() {
    List<Call> transfers = captureTransfers();
    worker.commit(leaseMessage("prepared", OUTPUT));
    cluster.sendMessages(DISPATCH, "k", "earlier");
    cluster.failOver(DISPATCH);
    Request.Builder step = prepareStep(/* forKeys= */ true);
    RecordingCall call = submitOnce(step);
    assertThat(call.isEnded()).isFalse();

    cluster.loop.advanceMs(5000);
    assertThat(getFailureCode(call)).isEqualTo(FailureCode.UNAVAILABLE);
    cluster.sendMessages(DISPATCH, "k", "later");
    transfers.forEach(transfer -> transfer.fail(FailureCode.UNAVAILABLE, "unreachable"));
    restoreDestination();

    assertThat(source.countRows(Tables.MESSAGE)).isEqualTo(3);
    assertThat(
            cluster
                .submitRequest(QUEUE_START, step)
                .getFinalResponse()
                .getShardAdmin()
                .getPurgedCount())
        .isEqualTo(2);
  }

  @Test
  void stepChecksTheDeletionProtectionAfterItsReads() {
    cluster.sendMessages(DISPATCH, "k", "protected");
    RecordingCall call =
        new RecordingCall(prepareStep(/* forKeys= */ true).build(), TestPrincipal.ADMIN);
    source.service.onCall(call);
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setDeletionProtection(true));
    cluster.loop.runUntilIdle();

    assertThat(getFailureCode(call)).isEqualTo(FailureCode.CONFLICT);
    assertThat(worker.drainMessages()).containsExactly("protected");
  }

  @Test
  void repeatedStepGetsItsCountAlsoAfterAFailover() {
    cluster.sendMessages(DISPATCH, "k", "1", "2", "3");
    Request.Builder step = prepareStep(/* forKeys= */ true);
    submitOnce(step);
    cluster.failOver(DISPATCH);

    assertThat(
            cluster
                .submitRequest(QUEUE_START, step)
                .getFinalResponse()
                .getShardAdmin()
                .getPurgedCount())
        .isEqualTo(3);
    cluster.loop.advanceMs(3 * TestCluster.TIMING.revocationRetentionMs());
    assertThat(source.countRows(Tables.REVOCATION)).isZero();
  }

  @Test
  void purgeStartsOnlyWithATicketThatOutlastsAnHttpRequest() {
    Request.Builder start = Request.newBuilder().setShardAdmin(createPurge());
    start.getShardAdminBuilder().getCursorBuilder().setRouteKey(QUEUE_START);
    start.setTicket(submitOnce(start).getFinalResponse().getFailure().getTicket());

    cluster.loop.advanceMs(3000);

    assertThat(getFailureCode(submitOnce(start))).isEqualTo(FailureCode.STALE_TICKET);
  }

  @Test
  void purgeOfABusyKeyWithOneLargeMessageEndsInFewSteps() {
    String[] bodies = Collections.nCopies(3000, "small").toArray(String[]::new);
    cluster.sendMessages(DISPATCH, "k", "x".repeat(1_000_000));
    cluster.sendMessages(DISPATCH, "k", bodies);
    Request.Builder step = prepareStep(/* forKeys= */ true);

    ShardAdminResponse response;
    int stepCount = 0;
    long purgedCount = 0;
    do {
      cluster.sendMessages(DISPATCH, "k", bodies);
      response = submitOnce(step).getFinalResponse().getShardAdmin();
      purgedCount += response.getPurgedCount();
      step.setTicket(response.getNextTicket())
          .getShardAdminBuilder()
          .setCursor(response.getNextCursor());
    } while (response.hasNextCursor() && ++stepCount < 10);

    assertThat(response.hasNextCursor()).isFalse();
    assertThat(purgedCount).as("all that preceded the first step at the key").isEqualTo(6001);
  }

  /** Starts a purge, and returns its first step for delayed messages or keys without sending it. */
  private Request.Builder prepareStep(boolean forKeys) {
    Request.Builder request = Request.newBuilder().setShardAdmin(createPurge());
    request.getShardAdminBuilder().getCursorBuilder().setRouteKey(QUEUE_START);
    do {
      ShardAdminResponse response =
          cluster.submitRequest(QUEUE_START, request).getFinalResponse().getShardAdmin();
      request
          .setTicket(response.getNextTicket())
          .getShardAdminBuilder()
          .setCursor(response.getNextCursor());
    } while (request.getShardAdmin().getCursor().getDelayedMessagesPurged() != forKeys);
    return request;
  }

  private RecordingCall submitOnce(Request.Builder request) {
    return cluster.submitRequest(QUEUE_START, ProtobufRequest.of(request), TestPrincipal.ADMIN);
  }

  private static ShardAdminRequest.Builder createPurge() {
    return ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance());
  }
}
