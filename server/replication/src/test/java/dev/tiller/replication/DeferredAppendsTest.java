package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.replication.fixture.CounterService;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.recovery.StoppedBroker;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.shard.replica.ReplicaStatus.AwaitedBroker;
import dev.tiller.shard.replica.ReplicaStatus.WaitReason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 leads, so broker 3 is the deferred voter. The durations are simulated time. */
class DeferredAppendsTest {
  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.getBroker(1);
  private final List<TestBroker.Disk> backups =
      cluster.listBrokers().stream().map(broker -> broker.disk.copyDurableState()).toList();

  @BeforeEach
  void writeUntilValuesAreOmitted() {
    cluster.waitUntil(
        () -> {
          incrementCounter();
          return leader.getMetric("omitted.bytes") > 2000;
        });
    incrementCounter();
  }

  @Test
  void deferredVoterEndsWithTheSameRows() {
    cluster.assertStoresConverge();

    assertThat(cluster.getBroker(3).getMetric("snapshots.installed")).isZero();
  }

  @Test
  void followerThatLacksCoresIsDeferredSoThatTheOtherSucceedsTheLeader() {
    setCpuSupply(2, CpuSupply.REDUCED);
    long endMs = cluster.getTimeMs() + 1000;
    while (cluster.getTimeMs() < endMs) {
      incrementCounter();
    }

    leader.crash();

    assertThat(cluster.awaitLeader(SHARD_ID).id).isEqualTo(3);
  }

  @Test
  void starvedFollowerLeadsAndStaysIfOnlyItHasTheWholeLog() {
    long startMs = cluster.getTimeMs();
    leader.crash();
    setCpuSupply(2, CpuSupply.STARVED);

    assertThat(cluster.awaitLeader(SHARD_ID).id).isEqualTo(2);
    assertThat(cluster.getTimeMs() - startMs).isLessThan(500);
    long term = cluster.getBroker(2).listReplicas().get(0).term();
    cluster.advanceMs(5000);
    cluster.incrementCounters(1);

    assertThat(cluster.getBroker(2).listReplicas().get(0).term()).isEqualTo(term);
  }

  private void setCpuSupply(int brokerId, CpuSupply supply) {
    cluster.getBroker(brokerId).getManager().setFeatureLevel(FeatureLevel.V4);
    cluster.getBroker(brokerId).host.setCpuSupply(supply);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void powerLossWithOneEmptiedDiskLosesNothing(int emptiedBrokerId) {
    cluster.listBrokers().forEach(TestBroker::crash);
    cluster.getBroker(emptiedBrokerId).disk = TestBroker.Disk.createEmpty();
    cluster.listBrokers().forEach(TestBroker::start);

    cluster.assertStoresConverge();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void stalledDiskInTheMajorityDelaysCommitsForAtMostThreeTicks(int stalledBrokerId) {
    cluster.getBroker(stalledBrokerId).flushThread.pause();
    long startMs = cluster.getTimeMs();

    for (int count = 0; count < 10; count++) {
      incrementCounter();
    }

    assertThat(cluster.getTimeMs() - startMs).isLessThan(3L * SETTINGS.tickMs());
  }

  @Test
  void aFollowerThatStallsRepeatedlyDelaysCommitsOnlyTheFirstTime() {
    for (int stallIndex = 0; stallIndex < 4; stallIndex++) {
      cluster.getBroker(2).flushThread.pause();
      int delayedCount = countDelayedCommitsDuringTicks(3);
      cluster.getBroker(2).flushThread.resume();
      delayedCount += countDelayedCommitsDuringTicks(3);

      assertThat(delayedCount > 0)
          .as("stall %d delays commits", stallIndex)
          .isEqualTo(stallIndex == 0);
    }
  }

  @Test
  void crashOfTheSynchronousFollowerDelaysNoCommit() {
    // Broker 2 flushes what it was sent at the last tick, so the next tick measures no lag.
    long omittedBytes = leader.getMetric("omitted.bytes");
    while (leader.getMetric("omitted.bytes") == omittedBytes) {
      incrementCounter();
    }
    incrementCounter();

    cluster.getBroker(2).crash();

    assertThat(countDelayedCommitsDuringTicks(5)).isZero();
  }

  @Test
  void transferToTheDeferredVoterDoesNotWaitForATick() {
    long startMs = cluster.getTimeMs();

    assertThat(cluster.await(leader.getManager().transferLeadership(SHARD_ID, 3))).isTrue();
    cluster.waitUntil(() -> cluster.getBroker(3).findService(SHARD_ID) != null);

    assertThat(cluster.getTimeMs() - startMs).isLessThan(SETTINGS.tickMs() / 4);
  }

  @Test
  void vouchedDeferredVoterGetsTheDeletionsOfOmittedValuesFromTheOtherSurvivor() {
    deliverPartOfATickAndCrash();

    for (int brokerId : List.of(3, 2)) {
      cluster.getBroker(brokerId).start();
      assertThat(vouchForReplica(brokerId)).isTrue();
    }

    cluster.assertStoresConverge();
  }

  @Test
  void deferredVoterNeverServesAsTheOnlySurvivorWhateverIsVouchedFor() {
    deliverPartOfATickAndCrash();
    cluster.getBroker(1).disk = TestBroker.Disk.createEmpty();
    cluster.getBroker(2).disk = TestBroker.Disk.createEmpty();
    cluster.listBrokers().forEach(TestBroker::start);
    cluster.advanceMs(2000);

    assertThat(List.of(vouchForReplica(1), vouchForReplica(2), vouchForReplica(3)))
        .containsExactly(false, false, true);

    cluster.advanceMs(5000);
    assertThat(cluster.findLeader(SHARD_ID)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deferredVoterDoesNotLeadTwoRolledBackReplicasWithoutTheOmittedRows(boolean isCheckpointed) {
    deliverPartOfATickAndCrash();
    TestBroker deferred = cluster.getBroker(3);
    deferred.start();
    if (isCheckpointed) {
      cluster.awaitCheckpoints();
      deferred.restart();
    }
    TestBroker.Disk intactDisk = leader.disk;
    for (int brokerId : List.of(1, 2)) {
      cluster.getBroker(brokerId).disk = backups.get(brokerId - 1);
      cluster.getBroker(brokerId).start();
    }

    cluster.advanceMs(5000);

    assertThat(cluster.findLeader(SHARD_ID)).isNull();
    assertThat(deferred.listReplicas().get(0).awaitedBrokers())
        .containsExactly(new AwaitedBroker(3, WaitReason.INCOMPLETE));
    leader.crash();
    leader.disk = intactDisk;
    leader.start();
    cluster.assertStoresConverge();
  }

  @Test
  void deferredVoterAloneHasARecentVersionOfARowThatIsRewrittenContinuously() {
    long endMs = cluster.getTimeMs() + 30L * SETTINGS.tickMs();
    while (cluster.getTimeMs() < endMs) {
      incrementCounter();
    }
    int expectedCount = incrementCounter();
    endMs = cluster.getTimeMs() + 10L * SETTINGS.tickMs();
    while (cluster.getTimeMs() < endMs) {
      incrementCounter();
    }
    deliverPartOfATickAndCrash();

    TestBroker.Disk disk = cluster.getBroker(3).disk;
    try (StoppedBroker broker = new StoppedBroker(disk.store(), disk.files())) {
      StoppedReplica replica = broker.listReplicas().get(0);
      assertThat(replica.omissions()).isEqualTo(StoppedReplica.Omissions.INSERTS);
      assertThat(broker.readRows(SHARD_ID).scanTable(CounterService.COUNTER_TABLE, replica.range()))
          .singleElement()
          .matches(row -> Integer.parseInt(row.value().toStringUtf8()) >= expectedCount);
    }
  }

  /** The deferred voter gets only the first of the requests that the leader releases together. */
  private void deliverPartOfATickAndCrash() {
    cluster.getBroker(3).maxFrameMessageCount = 1;
    long omittedBytes = leader.getMetric("omitted.bytes");
    while (leader.getMetric("omitted.bytes") == omittedBytes) {
      incrementCounter();
    }
    cluster.advanceMs(10);
    cluster.listBrokers().forEach(TestBroker::crash);
  }

  private int countDelayedCommitsDuringTicks(int tickCount) {
    long endMs = cluster.getTimeMs() + (long) tickCount * SETTINGS.tickMs();
    int delayedCount = 0;
    while (cluster.getTimeMs() < endMs) {
      long startMs = cluster.getTimeMs();
      incrementCounter();
      delayedCount += cluster.getTimeMs() - startMs > SETTINGS.tickMs() / 4 ? 1 : 0;
    }
    return delayedCount;
  }

  private boolean vouchForReplica(int brokerId) {
    return cluster.await(cluster.getBroker(brokerId).getManager().vouchForReplica(SHARD_ID));
  }

  private int incrementCounter() {
    CompletableFuture<Integer> count = new CompletableFuture<>();
    leader.findService(SHARD_ID).incrementCounter(0, count::complete);
    return cluster.await(count);
  }
}
