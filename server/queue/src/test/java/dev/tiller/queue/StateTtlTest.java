package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.TRACKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.MessageOptions;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.InMemoryRowStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateTtlTest {
  private static final long TTL_MS = 20_000;
  private static final String KEY = "key0";

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);
  private final TestWorker worker = cluster.subscribeWorker(DISPATCH, 1000);

  @Test
  void statesOfAllPagesExpireAfterTheTtlAcrossAFailover() {
    setTtl(TTL_MS);
    writeStates(30);
    cluster.loop.advanceMs(TTL_MS - 1);
    assertThat(countRows(Tables.STATE)).isEqualTo(30);

    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(TTL_MS - 1);

    assertThat(hasState()).isFalse();
    assertThat(countRows(Tables.STATE) + countRows(Tables.IDLE_STATE)).isZero();
  }

  @Test
  void thousandsOfQueuesWithoutStatesDelayNoDeletion() {
    cluster.catalog.putQueue(TRACKING + 3000, "last");
    cluster.sendMessages(TRACKING + 3000, KEY, "body");
    TestWorker lastWorker = cluster.subscribeWorker(TRACKING + 3000, 1);
    lastWorker.commit(
        TestWorker.createCommit(lastWorker.takeOnlyGrant())
            .setState(ByteString.copyFromUtf8("state")));
    for (int queueId = TRACKING + 1; queueId <= TRACKING + 3000; queueId++) {
      cluster.catalog.putQueue(queueId, "queue" + queueId);
      cluster.catalog.editSettings(queueId, settings -> settings.setStateTtlMs(TTL_MS));
    }

    cluster.loop.advanceMs(2 * TTL_MS);

    assertThat(cluster.getShard(TRACKING).countRows(Tables.STATE)).isZero();
  }

  @Test
  void commitWithoutAStateChangeRestartsTheTtl() {
    setTtl(TTL_MS);
    writeStates(1);
    for (int round = 0; round < 4; round++) {
      cluster.loop.advanceMs(TTL_MS - 1);
      cluster.sendMessages(DISPATCH, KEY, "a");
      worker.drainMessages();
    }
    assertThat(hasState()).isTrue();

    cluster.loop.advanceMs(2 * TTL_MS);
    cluster.sendMessages(DISPATCH, KEY, "b");
    assertThat(worker.takeOnlyGrant().hasState()).isFalse();
  }

  @Test
  void parkedMessageKeepsTheState() {
    setTtl(TTL_MS);
    writeStates(1);
    cluster.sendMessages(DISPATCH, KEY, "a");
    worker.nack(worker.takeOnlyGrant(), Nack.newBuilder().setAction(Nack.Action.PARK));

    cluster.loop.advanceMs(3 * TTL_MS);

    assertThat(hasState()).isTrue();
  }

  @Test
  void commitThatTheSweepCannotReadYetKeepsTheState() {
    setTtl(TTL_MS);
    writeStates(1);
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setLeaseMs(600_000).setMaxHoldMs(600_000));
    cluster.sendMessages(DISPATCH, KEY, "a");
    Grant grant = worker.takeOnlyGrant();
    cluster.loop.advanceMs(2 * TTL_MS);

    // Only the batch that starts the next sweep commits before that sweep ends.
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.setCommitsPaused(true);
    cluster.loop.advanceMs(TTL_MS / 2);
    store.afterCommit(() -> store.setCommitsPaused(true));
    cluster.loop.runUntilIdle();
    worker.commit(grant);
    store.setCommitsPaused(false);
    cluster.loop.runUntilIdle();
    store.setCommitsPaused(false);

    assertThat(hasState()).isTrue();
  }

  @Test
  void delayedMessageKeepsTheState() {
    setTtl(TTL_MS);
    writeStates(2);
    cluster.sendToKeys(DISPATCH, "key", 1, 4 * TTL_MS);

    cluster.loop.advanceMs(3 * TTL_MS);

    assertThat(hasState()).isTrue();
    assertThat(countRows(Tables.STATE)).isEqualTo(1);
  }

  @Test
  void unindexedTimerKeepsTheState() {
    setTtl(TTL_MS);
    writeStates(2);
    cluster.sendMessages(DISPATCH, KEY, "body");
    worker.commit(
        worker.takeOnlyGrant(),
        TestCluster.createMessage(DISPATCH, KEY, "").toBuilder()
            .setDelayMs(10 * TTL_MS)
            .setOptions(MessageOptions.newBuilder().setTimerName("zz"))
            .build());

    cluster.loop.advanceMs(3 * TTL_MS);

    assertThat(hasState()).isTrue();
    assertThat(countRows(Tables.STATE)).isEqualTo(1);
    assertThat(countRows(Tables.DELAYED_MESSAGE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedMessageOfFormat1InAnotherShardKeepsTheState(boolean splitsAfterUpgrade) {
    writeStates(1);
    long routeKey = TestCluster.getRouteKey(DISPATCH, KEY);
    // The source has no part of the queue, and another shard separates it from the key's shard.
    assertThat(cluster.splitShard(RouteKeys.getQueueStart(DISPATCH), routeKey - 1)).isTrue();
    TestShard source = cluster.findShard(0);
    cluster.findShard(routeKey).setReachable(false);
    restartWithLegacyMessage(source, 10 * TTL_MS);
    // The next leader finds the message in its outbox, and no legacy row.
    source.stopLeader();
    if (splitsAfterUpgrade) {
      assertThat(cluster.splitShard(routeKey)).isTrue();
      cluster.findShard(routeKey).setReachable(false);
    }
    source.startLeader();

    setTtl(TTL_MS);
    cluster.loop.advanceMs(3 * TTL_MS);
    assertThat(hasState()).isTrue();

    cluster.shards.forEach(shard -> shard.setReachable(true));
    cluster.loop.advanceMs(8 * TTL_MS);
    assertThat(hasState()).isTrue();

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("legacy");
    cluster.loop.advanceMs(2 * TTL_MS);
    assertThat(hasState()).isFalse();
  }

  @Test
  void statesOfANewClusterExpireWhileALowerShardIsUnreachable() {
    writeStates(1);
    assertThat(cluster.splitShard(TestCluster.getRouteKey(DISPATCH, KEY))).isTrue();
    cluster.findShard(0).setReachable(false);

    setTtl(TTL_MS);
    cluster.loop.advanceMs(2 * TTL_MS);

    assertThat(hasState()).isFalse();
  }

  @Test
  void ttlThatIsSetAgainCountsFromThen() {
    setTtl(TTL_MS);
    writeStates(2);
    cluster.loop.advanceMs(TTL_MS / 2);
    setTtl(0);
    cluster.loop.advanceMs(2 * TTL_MS);
    writeStates(1);
    assertThat(countRows(Tables.IDLE_STATE)).isEqualTo(1);

    setTtl(TTL_MS);
    cluster.loop.advanceMs(TTL_MS - 1);
    assertThat(countRows(Tables.STATE)).isEqualTo(2);
    cluster.loop.advanceMs(TTL_MS);
    assertThat(countRows(Tables.STATE)).isZero();
  }

  @Test
  void commitAtALeaderThatHasNotLearnedTheTtlRestartsIt() {
    setTtl(TTL_MS);
    writeStates(1);
    cluster.loop.advanceMs(TTL_MS / 2);
    assertThat(cluster.splitShard(TestCluster.getRouteKey(DISPATCH, KEY))).isTrue();
    setCachedTtl(0);
    cluster.loop.advanceMs(TTL_MS);
    TestWorker newWorker = cluster.subscribeWorker(DISPATCH, 1000);
    cluster.sendMessages(DISPATCH, KEY, "a");
    newWorker.commit(newWorker.takeOnlyGrant());

    setCachedTtl(TTL_MS);
    cluster.loop.advanceMs(TTL_MS - 1);

    assertThat(hasState()).isTrue();
  }

  /** Restarts all shards with rows of data format 1, including a delayed message for KEY. */
  private void restartWithLegacyMessage(TestShard source, long delayMs) {
    cluster.shards.forEach(TestShard::stopLeader);
    OutgoingMessage message = TestCluster.createMessage(DISPATCH, KEY, "legacy");
    TransferRecord record =
        TransferRecord.newBuilder().setMessage(message).setDelayedNumber(1).build();
    ByteString dueTime =
        ByteString.copyFrom(Longs.toByteArray(cluster.loop.getWallClockMs() + delayMs));
    source.rows.put(
        Tables.createKey(Tables.LEGACY_DELAYED, source.range.start(), dueTime, 1),
        RowCodec.encodeRow(record, message.getBody()));
    for (TestShard shard : cluster.shards) {
      shard.rows.computeIfPresent(
          ShardMetadata.getRowKey(shard.range.start()),
          (key, value) ->
              RowCodec.parseRow(ShardRow.parser(), value).toBuilder()
                  .clearLegacyDelaysMigrated()
                  .build()
                  .toByteString());
      shard.startLeader();
    }
    cluster.loop.runUntilIdle();
  }

  /** Successive leaders can have different settings until the shard has confirmed a change. */
  private void setCachedTtl(long ttlMs) {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setStateTtlMs(ttlMs));
  }

  private void setTtl(long ttlMs) {
    cluster.catalog.editSettings(
        DISPATCH,
        settings ->
            settings
                .setStateTtlMs(ttlMs)
                .setStateTtlGeneration(settings.getStateTtlGeneration() + 1));
  }

  private void writeStates(int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      cluster.sendMessages(DISPATCH, "key" + index, "body");
      worker.commit(
          TestWorker.createCommit(worker.takeOnlyGrant())
              .setState(ByteString.copyFromUtf8("state")));
    }
  }

  private boolean hasState() {
    return cluster.readState(DISPATCH, KEY).getFinalResponse().getState().hasState();
  }

  private long countRows(int table) {
    return cluster.getShard(DISPATCH).countRows(table);
  }
}
