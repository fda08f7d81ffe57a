package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.KEY_COUNT;
import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.raft.ProcessClaim;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.Verification;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.replica.MoveTarget;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.shard.replica.SplitResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SplitAndMoveTest {
  private static final int CHILD_ID = 2;
  private static final SplitPoint AT_KEY_10 = new SplitPoint.AtKeys(10);
  private static final SplitPoint INTO_FOUR_PARTS = new SplitPoint.AtKeys(List.of(3L, 4L, 10L));

  private final TestCluster cluster = new TestCluster(1, 6, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);
  private final TestBroker follower = cluster.getBroker(3);

  @Test
  void leaderWhoseStoreDelaysAChildDoesNotNameItselfAsItsLeader() {
    cluster.incrementCounters(2);
    CompletableFuture<SplitResult> split = startSplit(AT_KEY_10);
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);
    leader.checkpointThread.pause();

    assertThat(cluster.awaitLeader(CHILD_ID)).isNotSameAs(leader);

    assertThat(leader.host.getLeaderHint(CHILD_ID)).isNotEqualTo(leader.id);
    leader.checkpointThread.resume();
    assertThat(cluster.await(split)).isEqualTo(SplitResult.APPLIED);
  }

  @Test
  void splitKeepsEveryRowAndBothHalvesAreLedWithoutATimeout() {
    cluster.incrementCounters(2);
    CompletableFuture<SplitResult> split = startSplit(AT_KEY_10);
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);
    long startMs = cluster.getTimeMs();

    assertThat(cluster.await(split)).isEqualTo(SplitResult.APPLIED);

    assertThat(cluster.awaitLeader(CHILD_ID)).isSameAs(leader);
    assertThat(cluster.getTimeMs() - startMs).isLessThan(SETTINGS.tickMs());
    assertThat(leader.host.getLoop(CHILD_ID)).isNotSameAs(leader.host.getLoop(SHARD_ID));
    assertHoldsBothHalves(follower);
  }

  @Test
  void flushOfASplitLiftsTheStoresRateLimitAndACheckpointDoesNot() {
    leader.checkpointThread.pause();
    cluster.incrementCounters(1);
    cluster.advanceMs(SETTINGS.checkpoints().intervalMs() + 2L * SETTINGS.tickMs());
    assertThat(leader.disk.store().maxWriteBytesPerS).isBetween(1L, Long.MAX_VALUE - 1);
    leader.checkpointThread.resume();

    CompletableFuture<SplitResult> split = startSplit(AT_KEY_10);
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);
    leader.checkpointThread.pause();
    cluster.advanceMs(3L * SETTINGS.tickMs());
    assertThat(leader.disk.store().maxWriteBytesPerS).isEqualTo(Long.MAX_VALUE);

    leader.checkpointThread.resume();
    assertThat(cluster.await(split)).isEqualTo(SplitResult.APPLIED);
    cluster.awaitCheckpoints();
    assertThat(leader.disk.store().maxWriteBytesPerS).isLessThan(Long.MAX_VALUE);
  }

  @Test
  @ExpectedToFail(
      value = "A new part starts only once its first checkpoint is durable, after all earlier ones",
      withExceptions = AssertionError.class)
  void newPartStartsWhileAnEarlierCheckpointIsRunning() {
    startSplit(AT_KEY_10);
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);
    cluster.listBrokers().forEach(broker -> broker.checkpointThread.pause());

    cluster.advanceMs(10L * SETTINGS.tickMs());

    assertThat(cluster.findLeader(CHILD_ID)).isNotNull();
  }

  @Test
  void oneEntryCreatesManyPartsThatSurviveARestart() {
    cluster.incrementCounters(2);

    assertThat(cluster.await(startSplit(INTO_FOUR_PARTS))).isEqualTo(SplitResult.APPLIED);
    cluster.incrementCounters(1);
    cluster.listBrokers().forEach(TestBroker::restart);

    assertHoldsFourParts(follower);
    assertThat(leader.getMetric("splits.applied")).isEqualTo(1);
  }

  @Test
  void splitWhoseInheritedRowsExceedAnEntryCreatesFewerEqualParts() {
    requireNonNull(leader.findService(SHARD_ID)).bytesPerChild =
        LeaderRowStore.MAX_INHERITED_BYTES / 3;
    SplitPoint point = new SplitPoint.AtKeys(LongStream.range(1, 16).boxed().toList());

    assertThat(cluster.await(startSplit(point))).isEqualTo(SplitResult.APPLIED);

    assertThat(List.of(CHILD_ID, CHILD_ID + 1, CHILD_ID + 2))
        .map(
            shardId ->
                requireNonNull(cluster.awaitLeader(shardId).findService(shardId))
                    .context
                    .range()
                    .start())
        .containsExactly(4L, 8L, 12L);
  }

  @Test
  void replicaThatMissedASplitIntoManyPartsRecordsEachChildAsSkipped() {
    cluster.assertStoresConverge();
    follower.crash();
    cluster.await(startSplit(INTO_FOUR_PARTS));
    cluster.incrementCounters(4);
    cluster.awaitCheckpoints();

    follower.start();

    assertHoldsFourParts(follower);
    assertThat(follower.getMetric("splits.skipped")).isEqualTo(3);
  }

  @Test
  void splitWaitsBrieflyForAFollowerThatIsBehind() {
    follower.flushThread.pause();
    cluster.incrementCounters(1);
    cluster.advanceMs(2L * SETTINGS.tickMs());

    CompletableFuture<SplitResult> split = startSplit(AT_KEY_10);
    cluster.advanceMs(SETTINGS.tickMs());
    assertThat(split).isNotDone();

    cluster.advanceMs(6L * SETTINGS.tickMs());
    assertThat(split).isCompletedWithValue(SplitResult.APPLIED);
  }

  @Test
  void shardKeepsServingWhileItsReplicasCheckpointForASplit() {
    leader.checkpointThread.pause();
    CompletableFuture<SplitResult> split = startSplit(AT_KEY_10);

    cluster.incrementCounters(2);
    assertThat(leader.getMetric("splits.applied")).isZero();
    assertThat(cluster.await(startSplit(AT_KEY_10))).isEqualTo(SplitResult.NOT_READY);

    leader.checkpointThread.resume();
    assertThat(cluster.await(split)).isEqualTo(SplitResult.APPLIED);
  }

  @Test
  void repeatedSplitIsRefused() {
    cluster.await(startSplit(AT_KEY_10));

    assertThat(cluster.await(startSplit(new SplitPoint.AtKeys(5))))
        .isEqualTo(SplitResult.NOT_READY);
    assertHoldsBothHalves(leader);
  }

  @Test
  void splitIsRefusedWithoutAKeyInsideTheRangeOrTheConsentOfTheService() {
    assertThat(cluster.await(startSplit(new SplitPoint.AtKeys(0))))
        .isEqualTo(SplitResult.INDIVISIBLE);
    assertThat(cluster.await(startSplit(new SplitPoint.ByLoad(2))))
        .isEqualTo(SplitResult.INDIVISIBLE);
    assertThat(cluster.await(startSplit(new SplitPoint.BySize())))
        .isEqualTo(SplitResult.INDIVISIBLE);
    cluster.awaitService(SHARD_ID).acceptsSplits = false;
    assertThat(cluster.await(startSplit(AT_KEY_10))).isEqualTo(SplitResult.NOT_READY);

    cluster.assertStoresConverge();
  }

  @Test
  void serviceChoosesTheKeyIfOneRouteKeyHasTheBytes() {
    cluster.startIncrement(4);
    cluster.awaitCheckpoints();
    cluster.awaitService(SHARD_ID).splitKeysByRowKey = Map.of(4L, List.of(10L));

    assertThat(cluster.await(startSplit(new SplitPoint.BySize()))).isEqualTo(SplitResult.APPLIED);

    assertThat(cluster.awaitService(CHILD_ID).context.range().start()).isEqualTo(10);
  }

  @Test
  void splitBySizeHalvesTheBytes() {
    cluster.assertStoresConverge();

    assertThat(cluster.await(startSplit(new SplitPoint.BySize()))).isEqualTo(SplitResult.APPLIED);

    assertThat(cluster.awaitService(CHILD_ID).context.range().start()).isEqualTo(KEY_COUNT / 2);
  }

  @Test
  void splitIsAppliedAgainAfterACrashBeforeItsCheckpoint() {
    cluster.incrementCounters(1);
    startSplit(AT_KEY_10);
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);
    cluster.listBrokers().forEach(broker -> broker.checkpointThread.pause());
    cluster.waitUntil(() -> follower.getMetric("splits.applied") == 1);
    cluster.startIncrement(0);
    cluster.advanceMs(20);

    cluster.listBrokers().forEach(TestBroker::restart);

    assertHoldsBothHalves(follower);
    assertThat(follower.getMetric("splits.applied")).isEqualTo(2);
  }

  @Test
  void replicaThatMissedTheSplitGetsBothHalvesBySnapshot() {
    cluster.assertStoresConverge();
    follower.crash();
    cluster.await(startSplit(AT_KEY_10));
    cluster.incrementCounters(4);
    cluster.awaitCheckpoints();

    follower.start();

    assertHoldsBothHalves(follower);
    assertThat(follower.getMetric("splits.skipped")).isEqualTo(1);
    assertThat(follower.getMetric("snapshots.installed")).isEqualTo(2);
  }

  @Test
  void replicaThatMissedTheSplitIsNoLostDiskAfterBothSnapshotsFail() throws Exception {
    cluster.assertStoresConverge();
    follower.crash();
    cluster.await(startSplit(AT_KEY_10));
    cluster.incrementCounters(4);
    cluster.awaitCheckpoints();
    ReplicaStatus parent = leader.listReplicas().get(0);
    PeerMessage.Builder parentOffer = createOffer(parent);
    parentOffer
        .getSnapshotOfferBuilder()
        .getCheckpointBuilder()
        .addSplitsBuilder()
        .setIndex(parent.appliedIndex())
        .setChildShardId(CHILD_ID);
    // The child's messages wait for its loop while the parent's offer is handled inline.
    RaftMessage preVote =
        new RaftMessage(
            leader.id,
            0,
            0,
            Verification.UNVERIFIED,
            new ProcessClaim(-3, 0),
            new VoteRequest(true, 0, 0, 0));
    ByteString offers =
        TestBroker.encodeFrame(
            new ShardMessage.Raft(CHILD_ID, preVote),
            new ShardMessage.Control(createOffer(leader.listReplicas().get(1)).build()),
            new ShardMessage.Control(parentOffer.build()));
    leader.crash();
    cluster.getBroker(2).crash();
    follower.start();
    cluster.advanceMs(SETTINGS.tickMs());
    follower.receiveFrame(leader.id, offers);
    cluster.waitUntil(() -> follower.getMetric("snapshots.aborted") == 2);

    leader.disk = TestBroker.Disk.createEmpty();
    leader.start();
    cluster.getBroker(2).start();

    assertHoldsBothHalves(follower);
  }

  /** That is how the part of a second missed split looks to the first parent. */
  @Test
  void partThatNoOfferNamesIsNoLostDisk() {
    cluster.assertStoresConverge();
    follower.crash();
    cluster.await(startSplit(AT_KEY_10));
    cluster.incrementCounters(4);
    cluster.awaitCheckpoints();
    List<ReplicaStatus> parts = leader.listReplicas();
    leader.crash();
    cluster.getBroker(2).crash();
    follower.start();
    cluster.advanceMs(SETTINGS.tickMs());
    RaftMessage preVote =
        new RaftMessage(
            leader.id,
            0,
            0,
            Verification.UNVERIFIED,
            new ProcessClaim(-3, 0),
            new VoteRequest(true, 0, 0, 0));
    follower.receiveFrame(
        leader.id, TestBroker.encodeFrame(new ShardMessage.Raft(CHILD_ID, preVote)));
    for (ReplicaStatus part : parts) {
      follower.receiveFrame(
          leader.id, TestBroker.encodeFrame(new ShardMessage.Control(createOffer(part).build())));
      cluster.advanceMs(SETTINGS.tickMs());
    }

    leader.disk = TestBroker.Disk.createEmpty();
    leader.start();
    cluster.getBroker(2).start();

    assertHoldsBothHalves(follower);
  }

  @Test
  void shardMovesToDisjointBrokersAndARemovedReplicaLeavesNoRows() {
    List<Integer> targetIds = List.of(4, 5, 6);
    cluster.assertStoresConverge();
    cluster.waitUntil(
        () -> {
          cluster
              .awaitLeader(SHARD_ID)
              .getManager()
              .changeMembership(SHARD_ID, new MoveTarget(targetIds));
          cluster.incrementCounters(1);
          return getMembers().voterIds().equals(targetIds) && getMembers().committed();
        });

    for (TestBroker broker : cluster.listBrokers()) {
      assertThat(
              cluster.await(
                  broker.getManager().removeReplica(SHARD_ID, getMembers().index(), Map.of())))
          .isEqualTo(!targetIds.contains(broker.id));
    }
    follower.restart();

    cluster.assertStoresConverge();
    assertThat(follower.listReplicas()).isEmpty();
  }

  @Test
  void targetLeaderOfAMoveTakesOverBeforeTheOtherReplicasAreCopied() {
    leader.getManager().changeMembership(SHARD_ID, new MoveTarget(List.of(4, 5, 6), 6, false));
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);

    assertThat(cluster.awaitLeader(SHARD_ID).id).isEqualTo(6);
    assertThat(getMembers().voterIds()).containsExactly(1, 2, 3, 6);
    assertThat(getMembers().learnerIds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "true, 0"})
  void transferDelaysNoDemotionAndDemotesNoVoterThatReturns(boolean returns, int expectedId) {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      cluster.getBroker(brokerId).getManager().setFeatureLevel(FeatureLevel.V4);
    }
    follower.crash();
    cluster.advanceMs(4500);

    assertThat(cluster.await(leader.getManager().transferLeadership(SHARD_ID, 2))).isTrue();
    if (returns) {
      follower.start();
    }
    cluster.advanceMs(3000);

    assertThat(cluster.awaitLeader(SHARD_ID).id).isEqualTo(2);
    assertThat(getMembers().demotedVoterId()).isEqualTo(expectedId);
  }

  @Test
  void targetLeaderThatReplacesADemotedVoterTakesOver() {
    leader.getManager().setFeatureLevel(FeatureLevel.V4);
    cluster.getBroker(3).crash();
    cluster.advanceMs(10_000);
    assertThat(getMembers().demotedVoterId()).isEqualTo(3);

    leader.getManager().changeMembership(SHARD_ID, new MoveTarget(List.of(1, 2, 4), 4, false));
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);

    assertThat(cluster.awaitLeader(SHARD_ID).id).isEqualTo(4);
    assertThat(getMembers().voterIds()).containsExactly(1, 2, 4);
  }

  @Test
  void urgentMoveThrottlesItsShardForALimitedTime() {
    MoveTarget target = new MoveTarget(List.of(4, 5, 6), 6, true);
    RowStore store = cluster.awaitService(SHARD_ID).context.store();
    cluster.getBroker(6).crash();

    cluster.await(leader.getManager().changeMembership(SHARD_ID, target));
    assertThat(store.getWritePressure()).isEqualTo(1);

    cluster.advanceMs(3100);
    cluster.await(leader.getManager().changeMembership(SHARD_ID, target));
    assertThat(store.getWritePressure()).isLessThan(0.5);
  }

  private CompletableFuture<SplitResult> startSplit(SplitPoint point) {
    return leader.getManager().splitShard(SHARD_ID, KEY_COUNT, CHILD_ID, point);
  }

  private ReplicaStatus.Members getMembers() {
    return cluster.awaitLeader(SHARD_ID).listReplicas().get(0).membership();
  }

  private static PeerMessage.Builder createOffer(ReplicaStatus status) {
    PeerMessage.Builder message = PeerMessage.newBuilder().setShardId(status.shardId());
    message
        .getSnapshotOfferBuilder()
        .setTransferId(1)
        .setTerm(status.term())
        .setBaseIndex(status.appliedIndex())
        .getCheckpointBuilder()
        .setRange(Records.toRouteRange(status.range()))
        .getAppliedBuilder()
        .setIndex(status.appliedIndex())
        .setTerm(status.term())
        .getMembershipBuilder()
        .addAllVoters(status.membership().voterIds());
    return message;
  }

  private void assertHoldsFourParts(TestBroker broker) {
    cluster.assertStoresConverge();
    assertThat(broker.listReplicas())
        .extracting(ReplicaStatus::range)
        .containsExactly(
            new KeyRange(0, 3),
            new KeyRange(3, 4),
            new KeyRange(4, 10),
            new KeyRange(10, KEY_COUNT));
  }

  private void assertHoldsBothHalves(TestBroker broker) {
    cluster.assertStoresConverge();
    assertThat(broker.listReplicas())
        .extracting(ReplicaStatus::range)
        .containsExactly(new KeyRange(0, 10), new KeyRange(10, KEY_COUNT));
  }
}
