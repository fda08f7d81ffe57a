package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Idempotency;
import dev.tiller.protocol.wire.IdempotentResult;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Quota;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.RequestStamp;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Quotas;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a shard does for the batches, delays, leases and redrive policies of the SQS API. */
class SqsSemanticsTest {
  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quotaAdmitsOrRefusesAllEntriesOfABatch(boolean limitsRate) {
    Quota.Builder quota = Quota.newBuilder().setPrefix("d");
    cluster.catalog.quotas =
        Quotas.NONE.withQuota(
            "d", (limitsRate ? quota.setMaxSendsPerS(3) : quota.setMaxBytes(500)).build());

    assertThat(sendBatch(0)).noneMatch(IdempotentResult::hasFailure);
    assertThat(sendBatch(10)).allMatch(IdempotentResult::hasFailure);
  }

  @Test
  void retryOfAFifoSendIsADuplicateAfterTheDeduplicationWindow() {
    OutgoingMessage.Builder entry = createEntry("1");
    Idempotency.Builder idempotency = entry.getOptionsBuilder().getIdempotencyBuilder();
    idempotency.setExactWindowMs(1000).setInvocationHash(7);
    cluster.sendIdempotent(entry);
    cluster.loop.advanceMs(3000);

    cluster.sendIdempotent(entry.setBody(ByteString.copyFromUtf8("retry")));
    idempotency.setInvocationHash(8);
    cluster.sendIdempotent(entry.setBody(ByteString.copyFromUtf8("2")));

    assertThat(cluster.subscribeWorker(DISPATCH, 10).drainMessages()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void fifoMessageStaysBehindOneWithALongerDelay(int delayMs) {
    cluster.sendIdempotent(createEntry("1").setDelayMs(3000));
    cluster.failOver(DISPATCH);
    assertThat(cluster.splitShard(TestCluster.getRouteKey(DISPATCH, "group"))).isTrue();
    cluster.sendIdempotent(createEntry("2").setDelayMs(delayMs));
    cluster.loop.advanceMs(3100);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);
    assertThat(worker.drainMessages()).containsExactly("1", "2");

    cluster.sendIdempotent(createEntry("3"));
    assertThat(worker.drainMessages()).containsExactly("3");
  }

  @Test
  void fifoMessageStaysBehindOneOfALeaderWithAFasterClock() {
    cluster.sendIdempotent(createEntry("1").setDelayMs(1000));
    cluster.loop.shiftWallClock(-100);
    cluster.failOver(DISPATCH);
    cluster.sendIdempotent(createEntry("2").setDelayMs(1000));
    cluster.loop.advanceMs(1300);

    assertThat(cluster.subscribeWorker(DISPATCH, 10).drainMessages()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 2000})
  void copyOfAnEarlierVisibilityChangeIsRefused(long laterDateMs) {
    cluster.sendMessages(DISPATCH, "group", "1");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    Renew.Builder earlier = createChange(1000, 1, 1000);
    Renew.Builder later = createChange(laterDateMs, 2, 9000);
    worker.renew(grant, earlier);
    worker.renew(grant, later);
    cluster.failOver(DISPATCH);

    Response copy = worker.renew(grant, earlier).getFinalResponse();
    Response nack =
        worker.nack(grant, Nack.newBuilder().setStamp(earlier.getStamp())).getFinalResponse();

    assertThat(List.of(copy, nack)).allMatch(response -> response.getFailure().getDateConflict());
    assertThat(worker.renew(grant, later).getFinalResponse().getRenew().getRemainingMs())
        .isEqualTo(9000);
  }

  @Test
  void extensionWithAnEarlierDateIsAppliedButNotItsLateCopy() {
    cluster.sendMessages(DISPATCH, "group", "1");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    Renew.Builder first = createChange(31_000, 1, 1000);
    Renew.Builder extension = createChange(1000, 2, 9000);
    worker.renew(grant, first);

    assertThat(renewLease(worker, grant, extension)).isEqualTo(9000);
    assertThat(renewLease(worker, grant, extension)).isEqualTo(9000);
    assertThat(renewLease(worker, grant, first)).isZero();
    assertThat(renewLease(worker, grant, createChange(2000, 3, 1000))).isZero();
    assertThat(renewLease(worker, grant, createChange(32_000, 4, 2000))).isEqualTo(2000);
    cluster.failOver(DISPATCH);
    assertThat(renewLease(worker, grant, extension)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A slower clock's shortening looks like a late one",
      withExceptions = AssertionError.class)
  void hostWithASlowerClockShortensTheVisibilityThatAnotherHasSet() {
    cluster.sendMessages(DISPATCH, "group", "1");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    long nowMs = cluster.loop.getWallClockMs();
    worker.renew(grant, createChange(nowMs + 30_000, 1, 9000));

    assertThat(renewLease(worker, grant, createChange(nowMs, 2, 1000))).isEqualTo(1000);
  }

  @Test
  void visibilityChangeUnderAFastClockExcludesNoLaterShortening() {
    cluster.sendMessages(DISPATCH, "group", "1");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    long nowMs = cluster.loop.getWallClockMs();
    Renew.Builder first = createChange(nowMs + 3_600_000, 1, 9000);
    worker.renew(grant, first);

    assertThat(renewLease(worker, grant, createChange(nowMs, 2, 1000))).isEqualTo(1000);
    assertThat(renewLease(worker, grant, first)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyThatAwaitsItsMoveIsDeliveredOnceTheRedrivePolicyIsRemoved(boolean isRejected) {
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(BILLING));
    cluster.sendMessages(DISPATCH, "group", "1", "2");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    TestShard shard = cluster.getShard(DISPATCH);
    shard.store.pauseReads(key -> true);
    shard.store.pauseScans(key -> true);
    worker.nack(
        grant,
        Nack.newBuilder().setAction(isRejected ? Nack.Action.DEAD_LETTER : Nack.Action.RETRY));
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setMaxAttempts(0).setDeadLetterQueueId(0));
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(1000);

    assertThat(cluster.subscribeWorker(DISPATCH, 10).drainMessages())
        .isEqualTo(isRejected ? List.of() : List.of("1", "2"));
  }

  private List<IdempotentResult> sendBatch(int firstIndex) {
    return cluster
        .sendIdempotent(
            IntStream.range(firstIndex, firstIndex + 10)
                .mapToObj(index -> createEntry(Integer.toString(index)))
                .toArray(OutgoingMessage.Builder[]::new))
        .getFinalResponse()
        .getSend()
        .getIdempotentResultsList();
  }

  private static OutgoingMessage.Builder createEntry(String body) {
    OutgoingMessage.Builder message = createMessage(DISPATCH, "group", body).toBuilder();
    message
        .getOptionsBuilder()
        .getIdempotencyBuilder()
        .setKey(ByteString.copyFromUtf8(body))
        .setNamespace(Idempotency.Namespace.SQS_DEDUPLICATION)
        .setExactWindowMs(300_000);
    return message;
  }

  /** Returns the lease's remaining milliseconds, or 0 if {@code change} is refused. */
  private static int renewLease(TestWorker worker, Grant grant, Renew.Builder change) {
    return worker.renew(grant, change).getFinalResponse().getRenew().getRemainingMs();
  }

  private static Renew.Builder createChange(long dateMs, int invocationHash, int leaseMs) {
    return Renew.newBuilder()
        .setLeaseMs(leaseMs)
        .setMayShorten(true)
        .setStamp(RequestStamp.newBuilder().setDateMs(dateMs).setInvocationHash(invocationHash));
  }
}
