package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static dev.tiller.queue.TestWorker.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void leaseAndCountsMoveToTheRightHalf() {
    cluster.sendMessages(DISPATCH, "k", "1", "2", "3");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Grant grant = worker.takeOnlyGrant();

    cluster.splitShard(getRouteKey(DISPATCH, "k"));

    assertThat(getFailureCode(worker.getSubscription())).isEqualTo(FailureCode.WRONG_SHARD);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getReadyCount)).isEqualTo(2);
    assertThat(worker.commit(grant).getFinalResponse().hasCommit()).isTrue();
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getLeasedCount)).isZero();
    worker.reconnect();
    assertThat(worker.takeOnlyGrant().getLease().getFirstToken())
        .isGreaterThan(grant.getLease().getFirstToken());
  }

  @Test
  void stateMovesToTheRightHalf() {
    cluster.sendMessages(DISPATCH, "k", "1", "2");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.commit(createCommit(worker.takeOnlyGrant()).setState(ByteString.copyFromUtf8("s")));

    cluster.splitShard(getRouteKey(DISPATCH, "k"));

    worker.reconnect();
    assertThat(worker.takeOnlyGrant().getState().toStringUtf8()).isEqualTo("s");
  }

  @Test
  void subscriptionWithAStaleRangeIsRefused() {
    Subscribe.Builder request =
        Subscribe.newBuilder()
            .addQueueIds(DISPATCH)
            .setEndKey(cluster.getShard(DISPATCH).range.end());
    cluster.splitShard(getRouteKey(DISPATCH, "k"));

    assertThat(getFailureCode(cluster.submitRequest(0, Request.newBuilder().setSubscribe(request))))
        .isEqualTo(FailureCode.WRONG_SHARD);
  }

  @Test
  void splitIntoManyPartsDividesTheLoadEvenlyAndKeepsEveryMessage() {
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "k" + index).toList();
    keys.forEach(key -> cluster.sendMessages(DISPATCH, key, key));
    long[] routeKeys =
        keys.stream().mapToLong(key -> getRouteKey(DISPATCH, key)).sorted().toArray();

    List<Long> splitKeys = cluster.getShard(DISPATCH).service.chooseSplitKeys(5);
    assertThat(splitKeys)
        .containsExactly(routeKeys[40], routeKeys[80], routeKeys[120], routeKeys[160]);
    assertThat(cluster.splitShard(Longs.toArray(splitKeys))).isTrue();

    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getReadyCount)).isEqualTo(200);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages())
        .hasSameElementsAs(keys)
        .hasSameSizeAs(keys);
  }

  @Test
  void splitKeyDividesTheLoadAndIsAbsentForOneHotKey() {
    cluster.sendMessages(DISPATCH, "hot", "1", "2", "3");
    assertThat(cluster.getShard(DISPATCH).service.chooseSplitKeys(2)).isEmpty();

    cluster.sendMessages(AUDIT, "other", "1", "2", "3");
    assertThat(cluster.getShard(DISPATCH).service.chooseSplitKeys(2))
        .containsExactly(getRouteKey(AUDIT, "other"));
  }
}
