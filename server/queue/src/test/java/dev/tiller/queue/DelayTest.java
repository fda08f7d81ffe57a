package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.DescribeKey;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayTest {
  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);

  @Test
  void delayedMessagesJoinTheirKeyWhenDueAcrossFailover() {
    cluster
        .openProducer(DISPATCH)
        .send(
            1,
            createDelayed("late", 30_000),
            createDelayed("a", 20_000),
            createDelayed("b", 20_000),
            createDelayed("c", 20_000),
            createDelayed("now", 0));
    cluster.loop.advanceMs(15_000);
    cluster.failOver(DISPATCH);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    assertThat(worker.drainMessages()).containsExactly("now");

    cluster.loop.advanceMs(4999);
    assertThat(worker.takeGrants()).isEmpty();
    cluster.loop.advanceMs(20);
    assertThat(worker.drainMessages()).containsExactly("a", "b", "c");
    cluster.loop.advanceMs(10_000);
    assertThat(worker.drainMessages()).containsExactly("late");
  }

  @Test
  void delayedMessagesMoveWithTheirQueueInASplit() {
    cluster.openProducer(DISPATCH).send(1, createDelayed("x", 1000));
    cluster.splitShard(RouteKeys.getQueueStart(DISPATCH));
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount)).isEqualTo(1);

    cluster.loop.advanceMs(2000);

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("x");
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyMessageArrivesOnceInDueOrderDespiteSplitsAndInterruptedIndexRepairs(int seed) {
    Random random = new Random(seed);
    Map<String, List<Integer>> expected = new TreeMap<>();
    for (int index = 0; index < 300; index++) {
      String key = "k" + random.nextInt(20);
      int delayMs = 1 + random.nextInt(3000);
      expected.computeIfAbsent(key, unused -> new ArrayList<>()).add(delayMs);
      cluster
          .openProducer(DISPATCH)
          .send(
              1,
              createMessage(DISPATCH, key, key + " " + delayMs).toBuilder()
                  .setDelayMs(delayMs)
                  .build());
    }
    expected.values().forEach(Collections::sort);

    for (int splitCount = 0; splitCount < 8; splitCount++) {
      cluster.maxBatchesAfterSplit = random.nextInt(6);
      assertThat(cluster.splitShard(RouteKeys.ofHash(DISPATCH, random.nextInt()))).isTrue();
      cluster.loop.advanceMs(random.nextInt(400));
      if (random.nextBoolean()) {
        cluster.shards.forEach(TestShard::failOver);
      } else {
        cluster.shards.forEach(TestShard::resumeCommits);
      }
    }
    cluster.loop.advanceMs(3100);

    Map<String, List<Integer>> delivered = new TreeMap<>();
    for (String body : cluster.subscribeWorker(DISPATCH, 1).drainMessages()) {
      String[] fields = body.split(" ", 2);
      delivered
          .computeIfAbsent(fields[0], unused -> new ArrayList<>())
          .add(Integer.valueOf(fields[1]));
    }
    assertThat(delivered).isEqualTo(expected);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount)).isZero();
  }

  @Test
  void messageStoredWhileAnotherBecomesDueKeepsItsDueTimeAcrossFailover() {
    TestShard shard = cluster.getShard(DISPATCH);
    TestProducer producer = cluster.openProducer(DISPATCH);
    producer.send(1, createDelayed("first", 100), createDelayed("last", 60_000));
    shard.store.setCommitsPaused(true);
    cluster.loop.advanceMs(110);
    shard.store.setCommitsPaused(false);
    shard.pauseCommitsAfter(0);
    producer.send(3, createDelayed("second", 100));
    shard.resumeCommits();
    producer.send(4, createDelayed("now", 0));

    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(110);

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages())
        .containsExactly("first", "now", "second");
  }

  @Test
  void delayedMessagesCountTowardsTheDepthLimitOfTheShardThatHasThem() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxDepth(2));
    OutgoingMessage delayed = createDelayed("x", 10_000);
    cluster.openProducer(DISPATCH).send(1, delayed, delayed);
    assertThat(getFailureCode(cluster.openProducer(DISPATCH).send(1, delayed)))
        .isEqualTo(FailureCode.OVERLOADED);

    cluster.splitShard(delayed.getRouteKey());

    TestProducer rightProducer =
        new TestProducer(cluster, SessionId.newBuilder().setRouteKey(delayed.getRouteKey()));
    assertThat(getFailureCode(rightProducer.send(1, delayed))).isEqualTo(FailureCode.OVERLOADED);
    OutgoingMessage leftMessage =
        OutgoingMessage.newBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH)).build();
    assertThat(cluster.openProducer(DISPATCH).send(1, leftMessage).getFinalResponse().hasSend())
        .isTrue();
    cluster.loop.advanceMs(11_000);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).hasSize(3);
    assertThat(rightProducer.send(1, delayed).getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void keyWithOnlyDelayedMessagesReportsWhenTheFirstIsDue() {
    cluster
        .openProducer(DISPATCH)
        .send(1, createDelayed("late", 9000), createDelayed("early", 3000));
    cluster.splitShard(getRouteKey(DISPATCH, "k"));
    cluster.loop.advanceMs(999);

    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder()
            .setDescribeKey(DescribeKey.newBuilder().setKey(ByteString.copyFromUtf8("k")));
    KeyDescription key =
        cluster.callAdmin(getRouteKey(DISPATCH, "k"), request).getShardAdmin().getKeys(0);

    assertThat(key.getStatus()).hasToString("KEY_STATUS_DELAYED");
    assertThat(key.getRemainingMs()).isEqualTo(2000);
  }

  static OutgoingMessage createDelayed(String body, long delayMs) {
    return createMessage(DISPATCH, "k", body).toBuilder().setDelayMs(delayMs).build();
  }
}
