package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.RankQueues;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Catalog;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidIdTest {
  private static final int NEGATIVE_ID = BILLING | Integer.MIN_VALUE;

  private final TestCluster cluster = new TestCluster();

  @Test
  void requestWithAQueueIdAbove31BitsOrAnUnknownEnumValueIsInvalid() {
    cluster.sendMessages(DISPATCH, "k", "input");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();
    Subscribe.Builder subscribe = Subscribe.newBuilder().addQueueIds(NEGATIVE_ID);

    assertThat(
            List.of(
                callAdmin(
                    ShardAdminRequest.newBuilder()
                        .setRedriveMessages(
                            RedriveMessages.newBuilder().setTargetQueueId(NEGATIVE_ID))),
                callAdmin(
                    ShardAdminRequest.newBuilder()
                        .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(NEGATIVE_ID))),
                callAdmin(
                    ShardAdminRequest.newBuilder()
                        .setRankQueues(RankQueues.newBuilder().setMaxCount(1).setOrderValue(99))),
                cluster
                    .submitRequest(0, Request.newBuilder().setSubscribe(subscribe))
                    .getFinalResponse(),
                worker.nack(grant, Nack.newBuilder().setActionValue(99)).getFinalResponse()))
        .extracting(response -> response.getFailure().getCode())
        .containsOnly(FailureCode.INVALID_REQUEST);
    assertThat(worker.commit(grant).getFinalResponse().hasCommit()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {DISPATCH, TRACKING})
  void storedRecordsWithNegativeRouteKeysGoToTheSystemDeadLetterQueue(int queueId) {
    TestShard shard = cluster.getShard(queueId);
    cluster.getShard(BILLING).setReachable(false);
    TestProducer producer = cluster.openProducer(queueId);
    producer.send(1, createMessage(BILLING, "k", "1"), createMessage(BILLING, "k", "2"));
    // Raises the watermark of the dead-letter queue's shard above those records.
    producer.send(3, createMessage(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, "k", "0"));
    cluster.loop.advanceMs(1000);
    shard.rows.replaceAll(
        (key, value) -> key.table() == Tables.OUTBOX ? setRouteKeySignBit(value) : value);

    cluster.failOver(queueId);
    cluster.loop.advanceMs(1000);
    cluster.failOver(queueId);

    assertThat(cluster.subscribeWorker(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, 1).drainMessages())
        .containsExactly("0", "1", "2");
    assertThat(shard.countRows(Tables.OUTBOX)).isZero();
    assertThat(cluster.splitShard(RouteKeys.getQueueStart(queueId + 1))).isTrue();
  }

  private static ByteString setRouteKeySignBit(ByteString row) {
    ByteBuffer routeKey = ByteBuffer.allocate(Long.BYTES);
    byte[] bytes = row.toByteArray();
    int offset = Bytes.indexOf(bytes, routeKey.putLong(getRouteKey(BILLING, "k")).array());
    assertThat(offset).isPositive();
    bytes[offset] |= Byte.MIN_VALUE;
    return ByteString.copyFrom(bytes);
  }

  private Response callAdmin(ShardAdminRequest.Builder request) {
    return cluster.callAdmin(RouteKeys.getQueueStart(DISPATCH), request);
  }
}
