package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestWorker.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.RedriveProgress;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A condition that was checked before a disk read may be false when the read ends. */
class SlowReadTest {
  private final TestCluster cluster = new TestCluster();
  private final TestShard shard = cluster.getShard(DISPATCH);

  @Test
  void outputWhoseQueueIsDeletedGoesToTheSystemDeadLetterQueue() {
    cluster.sendMessages(BILLING, "k", "input");
    TestWorker worker = cluster.subscribeWorker(BILLING, 1);
    pauseReads(AUDIT);
    RecordingCall commit =
        worker.commit(worker.takeOnlyGrant(), createMessage(AUDIT, "a", "output"));

    deleteQueueAndResumeReads(AUDIT);

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(drainQueue(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID)).containsExactly("output");
  }

  @Test
  void redrivenMessageStaysIfItsTargetIsDeleted() {
    cluster.sendMessages(DISPATCH, "k", "dead letter");
    ShardAdminRequest.Builder request = ShardAdminRequest.newBuilder();
    request.getRedriveMessagesBuilder().setTargetQueueId(AUDIT);
    request.getCursorBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH));
    request.setCursor(submitStep(request).getFinalResponse().getShardAdmin().getNextCursor());
    pauseReads(AUDIT);
    RecordingCall step = submitStep(request);

    deleteQueueAndResumeReads(AUDIT);

    RedriveProgress progress = step.getFinalResponse().getShardAdmin().getRedriveProgress();
    assertThat(progress.getMovedCount()).isZero();
    assertThat(progress.getRefusal().getCode()).isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    assertThat(drainQueue(DISPATCH)).containsExactly("dead letter");
  }

  @Test
  void failedMessageStaysIfItsDeadLetterQueueIsDeleted() {
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(AUDIT));
    cluster.sendMessages(DISPATCH, "k", "failing");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    pauseReads(AUDIT);
    worker.nack(worker.takeOnlyGrant());

    deleteQueueAndResumeReads(AUDIT);

    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getParkedKeyCount)).isEqualTo(1);
  }

  @Test
  void stateOfADeletedQueueIsNotReportedAsAbsent() {
    pauseReads(AUDIT);
    RecordingCall read = cluster.readState(AUDIT, "k");

    deleteQueueAndResumeReads(AUDIT);

    assertThat(getFailureCode(read)).isEqualTo(FailureCode.QUEUE_NOT_FOUND);
  }

  @Test
  void sendAndCommitOfARevokedTokenStoreNothing() {
    RevocablePrincipal principal = new RevocablePrincipal();
    cluster.sendMessages(DISPATCH, "k", "input");
    TestWorker worker =
        new TestWorker(
            cluster, Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1), principal);
    TestProducer producer = cluster.openProducer(DISPATCH);
    pauseReads(AUDIT);
    RecordingCall send = producer.sendAs(principal, 1, createMessage(AUDIT, "a", "sent"));
    RecordingCall commit =
        worker.commit(createCommit(worker.takeOnlyGrant(), createMessage(AUDIT, "b", "")));

    principal.revoked = true;
    resumeReads();

    assertThat(List.of(send, commit))
        .allMatch(call -> getFailureCode(call) == FailureCode.UNAUTHENTICATED);
    assertThat(drainQueue(AUDIT)).isEmpty();
  }

  @Test
  void openAndDeletionOfARevokedTokenLeaveTheProducerAlone() {
    TestProducer producer = cluster.openProducer("relay");
    long routeKey = RouteKeys.ofProducerName("relay");
    TestShard home = cluster.findShard(routeKey);
    home.failOver();
    cluster.loop.runUntilIdle();
    home.store.pauseReads(key -> key.table() == Tables.NAMED_SESSION);
    RevocablePrincipal principal = new RevocablePrincipal();
    Request.Builder deletion = Request.newBuilder();
    deletion.getShardAdminBuilder().getCursorBuilder().setRouteKey(routeKey);
    deletion
        .getShardAdminBuilder()
        .getDeleteProducerBuilder()
        .setName("relay")
        .setEpoch(producer.getOpened().getEpoch());
    List<RecordingCall> calls =
        Stream.of(producer.openCall.getRequest().toBuilder(), deletion)
            .map(request -> cluster.submitRequest(routeKey, request, principal))
            .toList();

    principal.revoked = true;
    home.store.resumeReads();
    cluster.loop.runUntilIdle();

    assertThat(calls)
        .extracting(TestCluster::getFailureCode)
        .containsOnly(FailureCode.UNAUTHENTICATED);
    assertThat(home.countRows(Tables.NAMED_SESSION)).isEqualTo(1);
  }

  @Test
  void callThatWaitsForRecoveryTimesOutWithoutAnEffect() {
    cluster.catalog.outdated = true;
    cluster.failOver(DISPATCH);
    RecordingCall open = cluster.openProducer(DISPATCH).openCall;

    cluster.loop.advanceMs(5000);
    cluster.catalog.outdated = false;
    cluster.loop.advanceMs(1000);

    assertThat(getFailureCode(open)).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(shard.countRows(Tables.ANONYMOUS_SESSION)).isZero();
  }

  @Test
  void unkeyedMessageIsIndependentOfAKeyThatIsBeingDescribed() {

    long routeKey = RouteKeys.ofHash(AUDIT, 7);
    TestProducer producer = cluster.openProducer(AUDIT);
    OutgoingMessage message = OutgoingMessage.newBuilder().setRouteKey(routeKey).build();
    producer.send(1, message);
    TestWorker worker = cluster.subscribeWorker(AUDIT, 3);
    long firstNumber =
        Longs.fromByteArray(worker.takeOnlyGrant().getLease().getKey().toByteArray());
    shard.store.pauseScans(key -> key.routeKey() == routeKey);
    for (long number = firstNumber + 1; number < firstNumber + 10; number++) {
      ShardAdminRequest.Builder request = ShardAdminRequest.newBuilder();
      request.getCursorBuilder().setRouteKey(routeKey);
      request
          .getDescribeKeyBuilder()
          .setUnkeyed(true)
          .setKey(ByteString.copyFrom(Longs.toByteArray(number)));
      submitStep(request);
    }
    producer.send(2, message);

    RecordingCall commit = worker.commit(worker.takeOnlyGrant());
    resumeReads();

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(commit.getFinalResponse().getCommit().getDuplicate()).isFalse();
    assertThat(worker.takeGrants()).isEmpty();
  }

  private void pauseReads(int queueId) {
    shard.store.pauseReads(key -> RouteKeys.getQueueId(key.routeKey()) == queueId);
  }

  private void deleteQueueAndResumeReads(int queueId) {
    cluster.catalog.deleteQueue(queueId);
    resumeReads();
  }

  private void resumeReads() {
    assertThat(shard.store.resumeReads()).isPositive();
    cluster.loop.advanceMs(1000);
  }

  private RecordingCall submitStep(ShardAdminRequest.Builder request) {
    return cluster.submitRequest(0, Request.newBuilder().setShardAdmin(request));
  }

  private List<String> drainQueue(int queueId) {
    return cluster.subscribeWorker(queueId, 1).drainMessages();
  }

  private static final class RevocablePrincipal implements Principal {
    boolean revoked;

    @Override
    public String getName() {
      return TestPrincipal.ADMIN.getName();
    }

    @Override
    public boolean isBroker() {
      return false;
    }

    @Override
    public boolean hasRight(Right right, String queueName) {
      return !revoked;
    }

    @Override
    public boolean isRevoked() {
      return revoked;
    }
  }
}
