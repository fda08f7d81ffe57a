package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.RecordingCall;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backlogs that nobody consumes, with more keys than half of the key cache holds. */
class IdleBacklogTest {
  private static final int IDLE_KEY_COUNT = 1000;
  private static final int BURST_KEY_COUNT = 200;

  /** Its queue is not loaded, so a request with it waits for a read. */
  private static final OutgoingMessage OTHER_QUEUE_MESSAGE = createMessage(AUDIT, "k", "x");

  private final TestCluster cluster =
      new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 4 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void burstOfAnotherQueueStaysInMemory(boolean hadWorker) {
    if (hadWorker) {
      cluster.subscribeWorker(BILLING, 0);
    }
    cluster.sendToKeys(BILLING, "idle", IDLE_KEY_COUNT, 0);
    cluster.loop.advanceMs((hadWorker ? 62 : 4) * TIMING.tickMs());

    cluster.sendToKeys(DISPATCH, "burst", BURST_KEY_COUNT, 0);

    assertThat(cluster.getShard(DISPATCH).countRows(Tables.TAIL)).isZero();
  }

  @Test
  void evictedKeysAreCountedAndDeliveredBeforeTheirLaterMessages() {
    cluster.sendToKeys(BILLING, "idle", IDLE_KEY_COUNT, 0);
    cluster.loop.advanceMs(4 * TIMING.tickMs());
    cluster.sendMessages(BILLING, "idle100", "later");
    assertThat(cluster.sumStatistic(BILLING, ShardQueueStats::getReadyCount))
        .isEqualTo(IDLE_KEY_COUNT + 1);

    List<String> bodies = cluster.subscribeWorker(BILLING, 10).drainMessages();

    assertThat(bodies)
        .hasSize(IDLE_KEY_COUNT + 1)
        .containsAll(IntStream.range(0, IDLE_KEY_COUNT).mapToObj(index -> "idle" + index).toList())
        .containsSubsequence("idle100", "later");
  }

  @Test
  void sendThatWaitsForAnotherQueueReadsNoKeyOfATail() {
    createTailBehindEvictedKeys();
    cluster
        .getShard(DISPATCH)
        .store
        .pauseReads(
            key -> key.table() == Tables.KEY && RouteKeys.getQueueId(key.routeKey()) == DISPATCH);

    RecordingCall send =
        cluster
            .openProducer(DISPATCH)
            .send(1, createMessage(DISPATCH, "new", "x"), OTHER_QUEUE_MESSAGE);

    assertThat(send.getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void waitingSendKeepsItsOrderIfTheTailDrainsMeanwhile() {
    createTailBehindEvictedKeys();
    TestProducer producer = cluster.openProducer(DISPATCH);
    TestShard shard = cluster.getShard(DISPATCH);
    shard.store.pauseScans(key -> key.table() == Tables.KEY);
    shard.store.pauseReads(key -> RouteKeys.getQueueId(key.routeKey()) == AUDIT);
    RecordingCall send =
        producer.send(1, createMessage(DISPATCH, "idle100", "later"), OTHER_QUEUE_MESSAGE);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);
    assertThat(worker.drainMessages()).contains("tail").doesNotContain("idle100");
    assertThat(send.isEnded()).isFalse();

    shard.store.resumeReads();
    cluster.loop.runUntilIdle();

    assertThat(send.getFinalResponse().hasSend()).isTrue();
    assertThat(worker.drainMessages()).containsSubsequence("idle100", "later");
  }

  @Test
  void loadOfFewKeysAfterTheirEvictionIsStoredWithoutATail() {
    cluster.sendToKeys(BILLING, "leased", 250, 0);
    cluster.subscribeWorker(BILLING, 1);
    cluster.sendToKeys(DISPATCH, "few", 10, 0);
    cluster.loop.advanceMs(4 * TIMING.tickMs());
    assertThat(cluster.metrics.spilledKeys.count()).isEqualTo(9);

    for (int count = 0; count < 300; count++) {
      cluster.sendToKeys(DISPATCH, "few", 10, 0);
      cluster.loop.advanceMs(10);
    }

    assertThat(cluster.metrics.tailMessages.count()).isZero();
    assertThat(cluster.metrics.spilledKeys.count()).isLessThan(300);
  }

  @Test
  void queueWhoseWorkerHoldsALeaseKeepsItsReadyKeys() {
    cluster.subscribeWorker(BILLING, 1);
    cluster.sendToKeys(BILLING, "slow", IDLE_KEY_COUNT, 0);
    cluster.catalog.editSettings(BILLING, settings -> settings.setLeaseMs(600_000));
    cluster.subscribeWorker(BILLING, 1);

    cluster.loop.advanceMs(200 * TIMING.tickMs());

    assertThat(cluster.metrics.spilledKeys.count()).isZero();
  }

  private void createTailBehindEvictedKeys() {
    cluster.sendToKeys(DISPATCH, "idle", IDLE_KEY_COUNT, 0);
    cluster.loop.advanceMs(4 * TIMING.tickMs());
    assertThat(cluster.metrics.spilledKeys.count()).isPositive();
    cluster.sendMessages(DISPATCH, "tail", "tail");
  }
}
