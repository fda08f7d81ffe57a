package dev.tiller.queue;

import static dev.tiller.queue.TestCatalog.LEASE_MS;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.Tables;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers and background work of a queue that no client uses, behind a backlog beyond memory. */
class IdleQueueTest {
  private static final int KEY_COUNT = 10;
  private static final int BACKLOG_KEY_COUNT = 200;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedLeasesBecomeDeadLettersAfterAFailoverOrSplit(boolean splits) {
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(BILLING));
    leaseKeys((worker, grant) -> {});

    if (splits) {
      cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 31));
    } else {
      cluster.failOver(DISPATCH);
    }
    cluster.loop.advanceMs(LEASE_MS + 2 * TIMING.tickMs());

    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).hasSize(KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyLeasesAbandonedTogetherBecomeDeadLettersWithoutAnotherAttempt(
      boolean confirmsIsolation) {
    int leaseCount = 500;
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(BILLING));
    cluster.sendToKeys(DISPATCH, "leased", leaseCount, 0);
    Subscribe.Builder subscribe =
        Subscribe.newBuilder()
            .addQueueIds(DISPATCH)
            .setCredit(leaseCount)
            .setConfirmsIsolation(confirmsIsolation);
    assertThat(cluster.subscribeWorker(subscribe).takeGrants()).hasSize(leaseCount);

    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(LEASE_MS + 2 * TIMING.tickMs());

    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).hasSize(leaseCount);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).takeGrants()).isEmpty();
  }

  @Test
  void backoffsRunDownUnderLeadersThatGetNoRequest() {
    leaseKeys((worker, grant) -> worker.nack(grant, Nack.newBuilder().setDelayMs(10_000)));

    for (int count = 0; count < 5; count++) {
      cluster.failOver(DISPATCH);
      cluster.loop.advanceMs(4000);
    }

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages())
        .hasSize(KEY_COUNT + BACKLOG_KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parkedKeysMoveOnceTheQueueHasADeadLetterQueue(boolean failsOver) {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(1));
    leaseKeys(TestWorker::nack);
    if (failsOver) {
      cluster.failOver(DISPATCH);
    }
    cluster.loop.advanceMs(4 * TIMING.tickMs());

    cluster.catalog.editSettings(DISPATCH, settings -> settings.setDeadLetterQueueId(BILLING));
    cluster.loop.advanceMs(4 * TIMING.tickMs());

    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).hasSize(KEY_COUNT);
  }

  @Test
  void newLeaderFinishesAnInterruptedTrimOfRevocations() {
    leaseKeys(TestWorker::nack);
    TestShard shard = cluster.getShard(DISPATCH);
    shard.store.setBeforeSeal(
        () -> {
          shard.service.beforeSeal();
          shard.store.setCommitsPaused(shard.countRows(Tables.REVOCATION) < KEY_COUNT);
        });
    cluster.loop.advanceMs(3 * TIMING.revocationRetentionMs());
    assertThat(shard.countRows(Tables.REVOCATION)).isBetween(1L, KEY_COUNT - 1L);

    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(3 * TIMING.revocationRetentionMs());

    assertThat(shard.countRows(Tables.REVOCATION)).isZero();
  }

  private void leaseKeys(BiConsumer<TestWorker, Grant> grantHandler) {
    cluster.sendToKeys(DISPATCH, "leased", KEY_COUNT, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, KEY_COUNT);
    List<Grant> grants = worker.takeGrants();
    assertThat(grants).hasSize(KEY_COUNT);
    grants.forEach(grant -> grantHandler.accept(worker, grant));
    cluster.sendToKeys(DISPATCH, "backlog", BACKLOG_KEY_COUNT, 0);
  }
}
