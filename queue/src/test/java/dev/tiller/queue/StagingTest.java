package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.STAGING;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StagingTest {
  private static final String BODY = "x".repeat(STAGING.minBodyBytes());
  private static final OutgoingMessage OUTPUT = createMessage(BILLING, "b", BODY);
  private static final long COLLECTION_TIME_MS = 3 * STAGING.orphanScanIntervalMs();

  private final TestCluster cluster = new TestCluster();
  private final TestShard source = cluster.getShard(DISPATCH);
  private final TestShard destination = cluster.getShard(BILLING);
  private final TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);
  private Grant grant;

  @BeforeEach
  void learnRoutingAndLeaseMessage() {
    cluster.sendMessages(DISPATCH, "k", "1", "2");
    worker.commit(worker.takeOnlyGrant(), createMessage(TRACKING, "t", "small"));
    grant = worker.takeOnlyGrant();
  }

  @Test
  void bodyOfADecidedCommitSkipsTheOutboxAndOutlastsOrphanScansAndFailovers() {
    interceptTransfers(TransferRequest::hasStoreRecords, StagingTest::refuseCall);
    worker.commit(grant, OUTPUT);
    assertThat(source.rows.values()).allMatch(value -> value.size() < BODY.length());
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(COLLECTION_TIME_MS);
    destination.setReachable(true);
    cluster.loop.advanceMs(COLLECTION_TIME_MS);

    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);
    cluster.failOver(BILLING);

    assertThat(billingWorker.drainMessages()).containsExactly(BODY);
    assertNoBodyIsLeft();
  }

  @Test
  void bodyOfACommitThatItsLeaderLostIsDeleted() {
    source.store.setCommitsPaused(true);
    worker.commit(grant, OUTPUT);
    assertThat(destination.countRows(Tables.BODY)).isEqualTo(1);

    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(COLLECTION_TIME_MS);

    assertNoBodyIsLeft();
    assertThat(destination.countRows(Tables.MESSAGE)).isZero();
  }

  @Test
  void commitKeepsItsBodyIfStagingTimesOut() {
    interceptTransfers(TransferRequest::hasStageBodies, call -> {});
    RecordingCall commit = worker.commit(grant, OUTPUT);

    cluster.loop.advanceMs(STAGING.timeoutMs());

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly(BODY);
  }

  @Test
  void undecidedCommitDoesNotReferToABodyThatWasDeletedAsAnOrphan() {
    List<Runnable> delayedResponses = new ArrayList<>();
    interceptTransfers(
        TransferRequest::hasStageBodies,
        call ->
            destination.service.onCall(
                new RecordingCall(
                    call.getRequest(),
                    TestPrincipal.BROKER,
                    response -> delayedResponses.add(() -> call.respond(response.toBuilder())))));
    worker.commit(grant, OUTPUT);
    cluster.loop.advanceMs(COLLECTION_TIME_MS);
    assertThat(cluster.metrics.orphanedBodies.count()).isEqualTo(1);

    delayedResponses.forEach(Runnable::run);

    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly(BODY);
  }

  @Test
  void forwardedSendIsStagedOnceAndPrecedesItsUnstagedSuccessor() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    producer.getOpened();
    destination.store.setCommitsPaused(true);
    producer.send(1, OUTPUT);
    producer.send(2, createMessage(BILLING, "b", "small"));
    destination.store.setCommitsPaused(false);
    cluster.loop.advanceMs(1);

    RecordingCall resend = producer.send(1, OUTPUT);

    assertThat(resend.getFinalResponse().getSend().getDuplicateCount()).isEqualTo(1);
    assertThat(destination.countRows(Tables.BODY)).isEqualTo(1);
    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly(BODY, "small");
    assertNoBodyIsLeft();
  }

  @Test
  void purgeDeletesStagedBodies() {
    worker.commit(grant, OUTPUT, OUTPUT);
    assertThat(destination.countRows(Tables.BODY)).isEqualTo(2);

    cluster.callAdmin(
        destination.range.start(),
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance()));

    assertNoBodyIsLeft();
  }

  @Test
  void stagedBodyFollowsItsMessageToTheSystemDeadLetterQueue() {
    interceptTransfers(TransferRequest::hasStoreRecords, StagingTest::refuseCall);
    worker.commit(grant, OUTPUT);
    cluster.catalog.deleteQueue(BILLING);
    destination.setReachable(true);
    cluster.loop.advanceMs(COLLECTION_TIME_MS);

    assertThat(cluster.subscribeWorker(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, 1).drainMessages())
        .containsExactly(BODY);
    assertNoBodyIsLeft();
  }

  private void interceptTransfers(Predicate<TransferRequest> filter, Consumer<Call> interceptor) {
    destination.transferInterceptor =
        call -> {
          if (filter.test(call.getRequest().getTransfer())) {
            interceptor.accept(call);
          } else {
            destination.service.onCall(call);
          }
        };
  }

  private void assertNoBodyIsLeft() {
    assertThat(destination.countRows(Tables.BODY)).isZero();
    assertThat(destination.countRows(Tables.BODY_MARKER)).isZero();
  }

  private static void refuseCall(Call call) {
    call.fail(FailureCode.UNAVAILABLE, "unreachable");
  }
}
