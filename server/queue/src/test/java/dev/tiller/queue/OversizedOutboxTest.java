package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Brokers with little memory start with the outboxes that brokers with much more have filled. */
class OversizedOutboxTest {
  /** The small budget has room for about 1,700 records. */
  private static final int RECORD_COUNT = 21_000;

  /** Twice that budget and two pages. */
  private static final int MAX_LOADED_COUNT = 5500;

  /** Does not divide a page, so groups span pages. */
  private static final int GROUP_SIZE = 300;

  private static final List<String> BODIES =
      IntStream.range(0, RECORD_COUNT).mapToObj(Integer::toString).toList();

  private final TestCluster large =
      new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 256 << 20);
  private final TestCluster small = new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 4 << 20);

  @Test
  void recordsAreLoadedOnlyAsTheyAreStored() {
    fillOutbox(DISPATCH, BILLING);
    small.getShard(BILLING).setReachable(false);

    restartWithLittleMemory();

    assertThat(small.metrics.outboxRecords.longValue()).isLessThan(MAX_LOADED_COUNT);
    small.sendToKeys(TRACKING, "k", 20, 0);
    assertThat(small.subscribeWorker(TRACKING, 20).takeGrants()).hasSize(20);

    List<Long> loadedCounts = new ArrayList<>();
    small.getShard(BILLING).transferInterceptor =
        call -> {
          loadedCounts.add(small.metrics.outboxRecords.longValue());
          small.getShard(BILLING).service.onCall(call);
          if (loadedCounts.size() == 3) {
            small.getShard(BILLING).setReachable(false);
          }
        };
    small.loop.advanceMs(2000);
    assertThat(loadedCounts).hasSize(3).allMatch(count -> count < MAX_LOADED_COUNT);
    small.failOver(DISPATCH);
    small.getShard(BILLING).setReachable(true);
    small.loop.advanceMs(2000);
    assertThat(drainQueue(BILLING)).isEqualTo(BODIES);
  }

  @Test
  void twoRecoveringShardsStoreAndRedirectEachOthersRecords() {
    large.getShard(DISPATCH).setReachable(false);
    large.openProducer(BILLING).send(1, createMessage(AUDIT, "k", "redirected"));
    fillOutbox(DISPATCH, BILLING);
    fillOutbox(BILLING, DISPATCH);
    small.catalog.deleteQueue(AUDIT);

    restartWithLittleMemory();

    assertThat(drainQueue(BILLING)).isEqualTo(BODIES);
    assertThat(drainQueue(DISPATCH)).isEqualTo(BODIES);
    assertThat(drainQueue(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID)).containsExactly("redirected");
  }

  @Test
  void leaseDoesNotExpireBeforeItsPreparedCommitIsLoaded() {
    large.sendMessages(DISPATCH, "k", "input");
    large.openProducer(DISPATCH).send(1, createMessage(TRACKING, "t", "first"));
    large.getShard(DISPATCH).setReachable(false);
    // Its transfer loads the leased key during the recovery.
    large.openProducer(TRACKING).send(1, createMessage(DISPATCH, "k", "next"));
    fillOutbox(DISPATCH, BILLING);
    TestWorker worker =
        large.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1).setLeaseMs(100));
    Commit.Builder commit =
        TestWorker.createCommit(
            worker.takeOnlyGrant(), createMessage(TRACKING, "t", PreparedCommitFixture.BODY));
    assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isTrue();
    small.getShard(BILLING).setReachable(false);

    restartWithLittleMemory();
    small.getShard(BILLING).setReachable(true);
    small.loop.advanceMs(2000);

    assertThat(small.metrics.recoveredPrepares.count()).isEqualTo(1);
    assertThat(drainQueue(DISPATCH)).containsExactly("next");
    assertThat(drainQueue(TRACKING)).containsExactly("first", PreparedCommitFixture.BODY);
  }

  @Test
  void leaseDoesNotRunDownWhileARecoveringShardCommits() {
    large.sendMessages(DISPATCH, "k", "input");
    Grant grant = large.subscribeWorker(DISPATCH, 1).takeOnlyGrant();
    fillOutbox(DISPATCH, BILLING);
    small.getShard(BILLING).setReachable(false);
    restartWithLittleMemory();

    for (long elapsedMs = 0; elapsedMs < 2 * TestCatalog.LEASE_MS; elapsedMs += 500) {
      small.getShard(DISPATCH).store.requestCommit();
      small.loop.advanceMs(500);
    }
    small.getShard(BILLING).setReachable(true);
    small.loop.advanceMs(2000);

    assertThat(small.subscribeWorker(DISPATCH, 0).commit(grant).getFinalResponse().hasCommit())
        .isTrue();
  }

  private void fillOutbox(int sourceQueueId, int queueId) {
    large.getShard(queueId).setReachable(false);
    TestProducer producer = large.openProducer(sourceQueueId);
    for (int index = 0; index < RECORD_COUNT; index += GROUP_SIZE) {
      producer.send(
          index + 1,
          BODIES.subList(index, index + GROUP_SIZE).stream()
              .map(body -> createMessage(queueId, "k", body))
              .toArray(OutgoingMessage[]::new));
    }
    assertThat(large.getShard(sourceQueueId).countRows(Tables.OUTBOX))
        .isGreaterThanOrEqualTo(RECORD_COUNT);
  }

  private void restartWithLittleMemory() {
    for (TestShard shard : small.shards) {
      shard.stopLeader();
      shard.rows.clear();
      shard.rows.putAll(large.findShard(shard.range.start()).rows);
      shard.startLeader();
    }
    small.loop.advanceMs(10_000);
  }

  private List<String> drainQueue(int queueId) {
    return small
        .subscribeWorker(
            Subscribe.newBuilder().addQueueIds(queueId).setCredit(1).setMaxRunLength(1000))
        .drainMessages();
  }
}
