package dev.tiller.queue;

import static dev.tiller.queue.TestCatalog.LEASE_MS;
import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static dev.tiller.queue.TestWorker.createCommit;
import static dev.tiller.queue.TestWorker.getBodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.DescribeKey;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.KeyStatus;
import dev.tiller.protocol.wire.ListKeys;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ResolveKey;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminTest {
  private static final long QUEUE_START = RouteKeys.getQueueStart(DISPATCH);

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parkedKeyWaitsForAnOperatorToRetryOrDiscardItsFirstMessage(boolean discard) {
    TestWorker worker = failOnlyAttempt();
    cluster.sendMessages(DISPATCH, "other", "x");
    cluster.loop.advanceMs(2000);
    assertThat(worker.drainMessages()).containsExactly("x");
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder().setListKeys(ListKeys.newBuilder().setStuckOnly(true));
    KeyDescription key = cluster.callAdmin(QUEUE_START, request).getShardAdmin().getKeys(0);
    assertThat(key.getStatus()).isEqualTo(KeyStatus.KEY_STATUS_PARKED);
    assertThat(key.getLastError()).isEqualTo("handler failed");
    assertThat(key.getHeadAgeMs()).isEqualTo(2000);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getParkedKeyCount)).isEqualTo(1);
    assertThat(cluster.metrics.currentParkedKeys.sum()).isEqualTo(1);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getOldestAgeMs)).isEqualTo(2000);

    request.setResolveKey(
        ResolveKey.newBuilder()
            .setKey(key.getKey())
            .setHeadNumber(key.getHeadNumber())
            .setFailureNumber(key.getFailureNumber())
            .setDiscard(discard));
    cluster.callAdmin(key.getRouteKey(), request);
    assertThat(cluster.metrics.currentParkedKeys.sum()).isZero();

    assertThat(cluster.callAdmin(key.getRouteKey(), request).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);
    assertThat(worker.drainMessages()).isEqualTo(discard ? List.of("2") : List.of("poison", "2"));
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getParkedKeyCount)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {AUDIT, BILLING})
  void exhaustedMessageMovesToTheDeadLetterQueueWithItsKeyAndCause(int deadLetterQueueId) {
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setDeadLetterQueueId(deadLetterQueueId));

    assertThat(failOnlyAttempt().drainMessages()).containsExactly("2");

    Grant grant = cluster.subscribeWorker(deadLetterQueueId, 5).takeOnlyGrant();
    assertThat(grant.getLease().getRouteKey()).isEqualTo(getRouteKey(deadLetterQueueId, "k"));
    assertThat(getBodies(List.of(grant))).containsExactly("poison");
    assertThat(grant.getMessages(0).getHeadersList())
        .extracting(header -> header.getName() + "=" + header.getValue())
        .containsExactly(
            "tiller-source-queue=dispatch", "tiller-attempts=1", "tiller-error=handler failed");
  }

  @Test
  void parkedKeyMovesOnceTheCatalogShowsADeadLetterQueue() {
    TestWorker worker = failOnlyAttempt();

    cluster.catalog.editSettings(DISPATCH, settings -> settings.setDeadLetterQueueId(AUDIT));
    cluster.loop.advanceMs(TIMING.tickMs());

    assertThat(worker.drainMessages()).containsExactly("2");
    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages()).containsExactly("poison");
  }

  @Test
  void queueThatTheCatalogHasNotLearnedOfIsNotReportedAsEmpty() {
    GetQueueStats.Builder request = GetQueueStats.newBuilder().addQueueIds(AUDIT + 1);

    Response response =
        cluster.callAdmin(0, ShardAdminRequest.newBuilder().setGetQueueStats(request));

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.STALE_METADATA);
  }

  @Test
  void descriptionOfALeasedKeyNamesItsHolder() {
    cluster.sendMessages(DISPATCH, "k", "1", "2");
    cluster.subscribeWorker(DISPATCH, 1);
    cluster.loop.advanceMs(1000);

    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder()
            .setDescribeKey(DescribeKey.newBuilder().setKey(ByteString.copyFromUtf8("k")));
    KeyDescription key =
        cluster.callAdmin(getRouteKey(DISPATCH, "k"), request).getShardAdmin().getKeys(0);

    assertThat(key.getStatus()).isEqualTo(KeyStatus.KEY_STATUS_LEASED);
    assertThat(key.getHolderPrincipal()).isEqualTo("admin");
    assertThat(key.getMessageCount()).isEqualTo(2);
    assertThat(key.getRemainingMs()).isEqualTo(LEASE_MS - 1000);
  }

  @Test
  void peekPagesThroughEveryMessageWithoutLeasingIt() {
    cluster.sendMessages(DISPATCH, "a", "a1", "a2", "a3", "a4", "a5");
    cluster.sendMessages(DISPATCH, "", "u1", "u2", "u3");
    cluster.splitShard(getRouteKey(DISPATCH, "a"));

    assertThat(peekBodies(QUEUE_START, ""))
        .containsExactlyInAnyOrder("a1", "a2", "a3", "a4", "a5", "u1", "u2", "u3");
    assertThat(peekBodies(getRouteKey(DISPATCH, "a"), "a"))
        .containsExactly("a1", "a2", "a3", "a4", "a5");
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getReadyCount)).isEqualTo(8);
  }

  @Test
  void purgeDeletesReadyLeasedAndDelayedMessagesButNoLaterOnes() {
    cluster.sendMessages(DISPATCH, "hot", Collections.nCopies(100, "x").toArray(String[]::new));
    cluster.sendMessages(DISPATCH, "", "1", "2", "3", "4", "5");
    cluster.openProducer(DISPATCH).send(1, DelayTest.createDelayed("purged", 1000));
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance());

    assertThat(cluster.callAdmin(QUEUE_START, request).getShardAdmin().getPurgedCount())
        .isEqualTo(106);

    assertThat(getFailureCode(worker.commit(grant))).isEqualTo(FailureCode.LEASE_EXPIRED);
    cluster.sendMessages(DISPATCH, "hot", "keyed");
    cluster.sendMessages(DISPATCH, "", "unkeyed");
    cluster.openProducer(DISPATCH).send(1, DelayTest.createDelayed("delayed", 1000));
    cluster.submitRequest(QUEUE_START, Request.newBuilder().setShardAdmin(request));
    cluster.loop.advanceMs(2000);
    worker.addCredit(1);
    assertThat(worker.drainMessages()).containsExactly("keyed", "unkeyed", "delayed");
  }

  @Test
  void deletedQueueLosesItsRowsAndSubscriptionsAndItsCommitsKeepTheirAnswers() {
    cluster.sendMessages(DISPATCH, "k", "1", "2", "3");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    Commit.Builder commit =
        createCommit(worker.takeOnlyGrant()).setState(ByteString.copyFromUtf8("s"));
    worker.commit(commit);
    Grant uncommitted = worker.takeOnlyGrant();
    cluster.sendMessages(DISPATCH, "", "1", "2", "3", "4", "5");

    cluster.catalog.deleteQueue(DISPATCH);
    cluster.loop.advanceMs(TIMING.tickMs());

    assertThat(getFailureCode(worker.getSubscription())).isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    assertThat(List.of(Tables.QUEUE, Tables.KEY, Tables.MESSAGE, Tables.STATE))
        .allMatch(table -> cluster.getShard(DISPATCH).countRows(table) == 0);
    assertThat(worker.commit(commit).getFinalResponse().getCommit().getDuplicate()).isTrue();
    assertThat(getFailureCode(worker.commit(uncommitted))).isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  @Test
  void shardLogsTheVersionOfADeletionWhoseRowsItRemoves() {
    cluster.sendMessages(DISPATCH, "k", "1");

    cluster.catalog.deleteQueue(DISPATCH);
    cluster.loop.advanceMs(TIMING.tickMs());

    TestShard shard = cluster.getShard(DISPATCH);
    ByteString row = shard.rows.get(ShardMetadata.getRowKey(shard.range.start()));
    assertThat(RowCodec.parseRow(ShardRow.parser(), row).getMinCatalogVersion())
        .isPositive()
        .isEqualTo(cluster.catalog.getQueueDeletionVersion());
  }

  @Test
  void subscriptionWithADeletedQueueServesItsOthersAndThenReportsIt() {
    cluster.sendMessages(DISPATCH, "k", "1");
    cluster.catalog.deleteQueue(AUDIT);
    cluster.loop.advanceMs(TIMING.tickMs());

    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).addQueueIds(AUDIT).setCredit(1));

    assertThat(getBodies(worker.takeGrants())).containsExactly("1");
    cluster.loop.advanceMs(1100);
    assertThat(getFailureCode(worker.getSubscription())).isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    assertThat(worker.getSubscription().getFinalResponse().getFailure().getDeletedQueueIdsList())
        .containsExactly(AUDIT);
  }

  private TestWorker failOnlyAttempt() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(1));
    cluster.sendMessages(DISPATCH, "k", "poison", "2");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 5);
    worker.nack(worker.takeOnlyGrant());
    return worker;
  }

  private List<String> peekBodies(long routeKey, String key) {
    PeekMessages.Builder peek = PeekMessages.newBuilder().setKey(ByteString.copyFromUtf8(key));
    return cluster
        .callAdmin(routeKey, ShardAdminRequest.newBuilder().setPeekMessages(peek))
        .getShardAdmin()
        .getMessagesList()
        .stream()
        .map(message -> message.getMessage().getBody().toStringUtf8())
        .toList();
  }
}
