package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.shard.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryRateTest {
  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @CsvSource({"10, 1, 0", "100, 1, 0", "100, 1, 3", "1000, 1, 3", "1000, 64, 3"})
  void everySecondIsWithinTenPercentAfterAnIdlePeriod(int rate, int maxRunLength, int splitCount) {
    setRate(rate);
    for (int index = 1; index <= splitCount; index++) {
      cluster.splitShard(RouteKeys.ofHash(DISPATCH, index << 30));
    }
    for (int round = 0; round < 10; round++) {
      cluster.sendToKeys(DISPATCH, "k", rate, 0);
    }
    TestWorker worker = subscribeWorker(maxRunLength);
    countDeliveries(worker, 1);
    worker.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));
    worker.takeGrants().forEach(worker::commit);
    cluster.loop.advanceMs(30_000);

    assertThat(countDeliveries(subscribeWorker(maxRunLength), 4))
        .allSatisfy(count -> assertThat(count).isBetween(rate * 9 / 10, rate * 11 / 10));
  }

  @Test
  void oneKeyInOneOfSeveralShardsGetsTheWholeRate() {
    setRate(200);
    cluster.splitShard(
        RouteKeys.ofHash(DISPATCH, 1), getRouteKey(DISPATCH, "k"), getRouteKey(DISPATCH, "k") + 1);
    cluster.sendMessages(DISPATCH, "k", Collections.nCopies(1000, "m").toArray(String[]::new));

    assertThat(countDeliveries(subscribeWorker(8), 3))
        .allSatisfy(count -> assertThat(count).isBetween(180, 220));
  }

  @Test
  void deliveriesWaitForTheFirstShardAndResumeWithoutABurst() {
    setRate(100);
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1));
    cluster.sendToKeys(DISPATCH, "k", 1000, 0);
    cluster.getShard(DISPATCH).setReachable(false);
    TestWorker worker = subscribeWorker(1);

    assertThat(countDeliveries(worker, 2)).containsOnly(0);
    cluster.getShard(DISPATCH).setReachable(true);
    assertThat(countDeliveries(worker, 2))
        .allSatisfy(count -> assertThat(count).isBetween(90, 110));
  }

  /** Each shard has a slot or a reservation when the stall begins. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallOfTheProcessOrOfTheFirstShardCausesNoBurst(boolean stallsProcess) {
    setRate(1000);
    // Without keys, the first shard makes no grants that its stall would only delay.
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1));
    for (int index = 1; index < 16; index++) {
      cluster.splitShard(RouteKeys.ofHash(DISPATCH, index << 28));
    }
    cluster.sendToKeys(DISPATCH, "k", 5000, 0);
    TestWorker worker = subscribeWorker(1);
    countDeliveries(worker, 1);

    if (stallsProcess) {
      cluster.loop.stallMs(1000);
    } else {
      cluster.getShard(DISPATCH).store.setCommitsPaused(true);
      countDeliveries(worker, 1);
      cluster.getShard(DISPATCH).store.setCommitsPaused(false);
    }

    assertThat(countDeliveries(worker, 1).get(0)).isBetween(900, 1116);
  }

  @Test
  void slowFlushOfAllShardsCausesNoBurst() {
    setRate(1000);
    for (int index = 1; index < 16; index++) {
      cluster.splitShard(RouteKeys.ofHash(DISPATCH, index << 28));
    }
    cluster.sendToKeys(DISPATCH, "k", 5000, 0);
    TestWorker worker =
        cluster.subscribeWorker(Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1000));
    countDeliveries(worker, 2);

    cluster.shards.forEach(shard -> shard.store.setCommitsPaused(true));
    cluster.loop.advanceMs(400);
    cluster.shards.forEach(shard -> shard.store.setCommitsPaused(false));

    assertThat(countDeliveries(worker, 1).get(0)).isBetween(900, 1100);
  }

  @Test
  void changesOfLeaderEarnNoPermits() {
    setRate(10);
    cluster.sendToKeys(DISPATCH, "k", 100, 0);

    long startMs = cluster.loop.getMonotonicMs();
    int deliveryCount = 0;
    for (int index = 0; index < 20; index++) {
      cluster.failOver(DISPATCH);
      TestWorker worker = subscribeWorker(1);
      cluster.loop.advanceMs(5);
      deliveryCount += worker.drainMessages().size();
    }

    assertThat(cluster.loop.getMonotonicMs() - startMs).isLessThan(1000);
    assertThat(deliveryCount).isLessThanOrEqualTo(11);
    cluster.failOver(DISPATCH);
    assertThat(countDeliveries(subscribeWorker(1), 2).get(1)).isBetween(9, 11);
  }

  @Test
  void removingTheLimitReleasesTheBacklog() {
    setRate(1);
    // A leader's first permit takes one interval.
    cluster.loop.advanceMs(1000);
    cluster.sendToKeys(DISPATCH, "k", 100, 0);
    TestWorker worker = subscribeWorker(1);
    assertThat(worker.drainMessages()).hasSize(1);

    setRate(0);
    cluster.loop.advanceMs(1000);

    assertThat(worker.drainMessages()).hasSize(99);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservationsOfAHighLimitNeitherStallNorExceedALoweredOne(boolean restoresLimit) {
    setRate(5000);
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1));
    cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 31));
    cluster.sendToKeys(DISPATCH, "k", 9000, 0);
    TestWorker worker = subscribeWorker(1);
    TestShard firstShard = cluster.getShard(DISPATCH);
    List<Call> reservations = new ArrayList<>();
    firstShard.transferInterceptor = reservations::add;
    countDeliveries(worker, 1);

    setRate(2);
    firstShard.transferInterceptor = null;
    reservations.forEach(firstShard.service::onCall);
    countDeliveries(worker, 1);

    if (restoresLimit) {
      setRate(5000);
      assertThat(countDeliveries(worker, 1).get(0)).isBetween(3000, 5503);
    } else {
      assertThat(countDeliveries(worker, 30))
          .allSatisfy(count -> assertThat(count).isBetween(1, 3));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void raisedLimitEndsTheWaitsOfAllShards(int rate) {
    setRate(1);
    for (int index = 1; index < 16; index++) {
      cluster.splitShard(RouteKeys.ofHash(DISPATCH, index << 28));
    }
    cluster.sendToKeys(DISPATCH, "k", 2000, 0);
    TestWorker worker = subscribeWorker(1);
    countDeliveries(worker, 2);

    setRate(rate);

    assertThat(countDeliveries(worker, 1).get(0))
        .isBetween(rate == 0 ? 1990 : 700, rate == 0 ? 2000 : 1116);
  }

  private void setRate(int rate) {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxDeliveriesPerS(rate));
  }

  private TestWorker subscribeWorker(int maxRunLength) {
    return cluster.subscribeWorker(
        Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(50).setMaxRunLength(maxRunLength));
  }

  /** Returns the number of messages that {@code worker} commits in each second. */
  private List<Integer> countDeliveries(TestWorker worker, int secondCount) {
    List<Integer> counts = new ArrayList<>();
    for (int second = 0; second < secondCount; second++) {
      int count = 0;
      for (int step = 0; step < 200; step++) {
        count += worker.drainMessages().size();
        cluster.loop.advanceMs(5);
      }
      counts.add(count);
    }
    return counts;
  }
}
