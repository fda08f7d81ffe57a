package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.QueueRank;
import dev.tiller.protocol.wire.RankQueues;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The age of the oldest message is exact, or else an upper bound that is marked as one. */
class OldestAgeTest {
  private static final long OLDEST_AGE_MS = 50_000;
  private static final ShardAdminRequest STATS_REQUEST =
      ShardAdminRequest.newBuilder()
          .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(DISPATCH))
          .build();
  private static final ShardAdminRequest RANK_REQUEST =
      ShardAdminRequest.newBuilder()
          .setRankQueues(RankQueues.newBuilder().setOrder(RankQueues.Order.AGE).setMaxCount(1))
          .build();

  private TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchAtItsReadLimitReportsAnUpperBoundAndConverges(boolean spillsKeys) {
    if (spillsKeys) {
      cluster = new TestCluster(TINY_SIZES, 16 << 20);
    }
    writeKeysWithInexactTimes();

    ShardQueueStats stats = readStats();
    assertThat(stats.getOldestAgeMs()).isBetween(OLDEST_AGE_MS, OLDEST_AGE_MS + 1000);
    assertThat(stats.getOldestAgeUpperBound()).isTrue();

    for (int index = 0; index < 10 && stats.getOldestAgeUpperBound(); index++) {
      stats = readStats();
    }
    assertThat(stats.getOldestAgeMs()).isEqualTo(OLDEST_AGE_MS);
    assertThat(stats.getOldestAgeUpperBound()).isFalse();
  }

  @Test
  void rankOfAnIncompleteSearchIsAnUpperBound() {
    writeKeysWithInexactTimes();

    QueueRank rank =
        cluster.callAdmin(0, RANK_REQUEST.toBuilder()).getShardAdmin().getQueueRanks(0);

    assertThat(getAgeMs(rank)).isBetween(OLDEST_AGE_MS, OLDEST_AGE_MS + 1000);
    assertThat(rank.getUpperBound()).isTrue();
  }

  @Test
  void unscannedKeysOfASplitAreBoundedByTheTimeOfTheFirstMessage() {
    writeBacklog(20_000);
    long storedAtMs = cluster.loop.getWallClockMs() - OLDEST_AGE_MS;
    assertThat(cluster.splitShard(RouteKeys.getQueueStart(DISPATCH) + 1)).isTrue();

    ShardQueueStats stats = readStats();

    assertThat(stats.getOldestAgeMs()).isEqualTo(cluster.loop.getWallClockMs() - storedAtMs);
    assertThat(stats.getOldestAgeUpperBound()).isTrue();
  }

  @Test
  void concurrentSearchesOfOneQueueAreBothExact() {
    writeBacklog(500);
    cluster.failOver(DISPATCH);
    List<RecordingCall> calls =
        Stream.of(RANK_REQUEST, STATS_REQUEST)
            .map(request -> Request.newBuilder().setShardAdmin(request).build())
            .map(request -> new RecordingCall(request, TestPrincipal.ADMIN))
            .toList();

    calls.forEach(cluster.getShard(DISPATCH).service::onCall);
    cluster.loop.runUntilIdle();

    assertThat(getAgeMs(calls.get(0).getFinalResponse().getShardAdmin().getQueueRanks(0)))
        .isEqualTo(OLDEST_AGE_MS);
    assertThat(calls.get(1).getFinalResponse().getShardAdmin().getQueueStats(0).getOldestAgeMs())
        .isEqualTo(OLDEST_AGE_MS);
  }

  /** Leaves 200 keys whose bounds, unlike their messages, are older than the oldest message. */
  private void writeKeysWithInexactTimes() {
    cluster.sendToKeys(DISPATCH, "key", 200, 0);
    cluster.loop.advanceMs(500);
    cluster.sendMessages(DISPATCH, "oldest", "x");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 201);
    cluster.loop.advanceMs(500);
    cluster.sendMessages(DISPATCH, "oldest", "x");
    cluster.loop.advanceMs(1000);
    cluster.sendToKeys(DISPATCH, "key", 200, 0);
    assertThat(worker.takeGrants()).hasSize(201).allSatisfy(worker::commit);
    cluster.loop.advanceMs(OLDEST_AGE_MS - 1000);
  }

  /** The oldest message has the highest route key, so a scan reads it last. */
  private void writeBacklog(int keyCount) {
    cluster = new TestCluster(TINY_SIZES, 16 << 20);
    // Without tails, the backlog is in key rows.
    cluster.catalog.featureLevel = FeatureLevel.V3;
    String lastKey =
        IntStream.range(0, keyCount)
            .mapToObj(index -> "oldest" + index)
            .max(Comparator.comparingLong(key -> TestCluster.getRouteKey(DISPATCH, key)))
            .orElseThrow();
    cluster.sendMessages(DISPATCH, lastKey, "x");
    cluster.loop.advanceMs(OLDEST_AGE_MS);
    cluster.sendToKeys(DISPATCH, "a", keyCount / 2, 0);
    cluster.sendToKeys(DISPATCH, "b", keyCount / 2, 0);
  }

  private long getAgeMs(QueueRank rank) {
    return cluster.loop.getWallClockMs() - (Long.MAX_VALUE - rank.getValue());
  }

  private ShardQueueStats readStats() {
    return cluster
        .callAdmin(0, STATS_REQUEST.toBuilder())
        .getShardAdmin()
        .getQueueStatsList()
        .stream()
        .max(Comparator.comparingLong(ShardQueueStats::getOldestAgeMs))
        .orElseThrow();
  }
}
