package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.InMemoryRowStore;
import org.junit.jupiter.api.Test;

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
