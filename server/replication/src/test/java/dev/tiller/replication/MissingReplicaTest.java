package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.KEY_COUNT;
import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestBroker.Disk;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.replica.MoveTarget;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.ReplicaStatus.AwaitedBroker;
import dev.tiller.shard.replica.ReplicaStatus.Members;
import dev.tiller.shard.replica.ReplicaStatus.WaitReason;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.shard.replica.SplitResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks when a broker that lacks or lacked a shard's rows counts as an empty voter. */
class MissingReplicaTest {
  private static final int CHILD_ID = 2;
  private static final int GRANDCHILD_ID = 3;
  private static final long CHILD_START_KEY = 8;
  private static final long GRANDCHILD_START_KEY = 12;

  /** Many election timeouts. */
  private static final int OBSERVATION_MS = 10_000;

  private final TestCluster cluster = new TestCluster(1, 5, 3);
  private final TestBroker first = cluster.getBroker(1);
  private final TestBroker second = cluster.getBroker(2);
  private final TestBroker third = cluster.getBroker(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotsOfAStaleLeaderDoNotTurnTwoEmptyDisksIntoAQuorum(boolean isRestarted) {
    cluster.assertStoresConverge();
    first.pause();
    cluster.incrementCounters(1);
    second.crash();
    third.crash();
    Disk secondDisk = second.disk;
    startEmpty(second);
    startEmpty(third);

    first.resume();
    cluster.waitUntil(() -> second.getMetric("snapshots.installed") == 1);
    cluster.waitUntil(() -> third.getMetric("snapshots.installed") == 1);
    if (isRestarted) {
      cluster.listBrokers().forEach(TestBroker::restart);
    }

    assertShardWaits(SHARD_ID);
    assertThat(getStatus(first, SHARD_ID).awaitedBrokers())
        .contains(new AwaitedBroker(2, WaitReason.EMPTY), new AwaitedBroker(3, WaitReason.EMPTY));
    second.crash();
    second.disk = secondDisk;
    second.start();
    cluster.assertStoresConverge();
  }

  @Test
  void learnerIsPromotedOnlyOnceARestartCannotMakeItEmpty() {
    TestBroker learner = cluster.getBroker(4);
    first.getManager().changeMembership(SHARD_ID, new MoveTarget(List.of(1, 2, 3, 4)));
    cluster.waitUntil(() -> learner.getMetric("snapshots.installed") == 1);
    learner.checkpointThread.pause();

    cluster.advanceMs(OBSERVATION_MS);
    assertThat(getMembers(SHARD_ID).learnerIds()).containsExactly(4);

    learner.checkpointThread.resume();
    cluster.waitUntil(() -> getMembers(SHARD_ID).voterIds().contains(4));
    cluster.listBrokers().forEach(TestBroker::restart);
    startEmpty(second);
    cluster.assertStoresConverge();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredAndErasedFormerMembersDoNotElectAStaleVoter(boolean isRestarted) {
    cluster.assertStoresConverge();
    Disk backup = second.disk.copyDurableState();
    cluster.assertStoresConverge();
    third.crash();
    moveShard(SHARD_ID, List.of(3, 4, 5));
    cluster.incrementCounters(1);
    restoreDisk(second, backup);
    removeReplica(second, SHARD_ID, Map.of());
    if (isRestarted) {
      second.restart();
    }

    assertFormerMembersElectNoLeader(SHARD_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerMemberWithANewDiskSupportsNoStaleCandidateOrLeader(boolean isStaleLeader) {
    TestBroker stale = isStaleLeader ? first : third;
    TestBroker erased = isStaleLeader ? third : first;
    cluster.assertStoresConverge();
    Disk backup = second.disk.copyDurableState();
    stale.pause();
    stale.isIsolated = true;
    cluster.incrementCounters(1);
    moveShard(SHARD_ID, List.of(stale.id, 4, 5));
    long membershipIndex = getMembers(SHARD_ID).index();
    List.of(4, 5).forEach(id -> cluster.getBroker(id).crash());
    startEmpty(erased);
    erased.getManager().setExclusionIndexes(Map.of(SHARD_ID, membershipIndex));

    restoreDisk(second, backup);
    stale.isIsolated = false;
    stale.resume();

    assertShardWaits(SHARD_ID);
    List.of(4, 5).forEach(id -> cluster.getBroker(id).start());
    cluster.incrementCounters(1);
    moveShard(SHARD_ID, List.of(erased.id, 4, 5));
  }

  @Test
  void newDiskDoesNotHelpAStaleLeaderToReviveARetiredShard() {
    cluster.assertStoresConverge();
    Disk backup = second.disk.copyDurableState();
    first.pause();
    first.isIsolated = true;
    // These entries stand for the shard's retirement.
    cluster.incrementCounters(1);
    startEmpty(third);
    third.getManager().setRetiredShards(shardId -> shardId == SHARD_ID);

    restoreDisk(second, backup);
    first.isIsolated = false;
    first.resume();

    assertShardWaits(SHARD_ID);
  }

  @Test
  void emptyReplicaIsNotReportedWhileItsShardCountsAsRetired() {
    cluster.assertStoresConverge();
    startEmpty(third);
    cluster.waitUntil(() -> !third.listReplicas().isEmpty());
    assertThat(getStatus(third, SHARD_ID).range()).isNull();

    third.getManager().setRetiredShards(shardId -> shardId == SHARD_ID);
    cluster.advanceMs(OBSERVATION_MS);
    assertThat(third.listReplicas()).isEmpty();

    third.getManager().setRetiredShards(shardId -> false);
    cluster.assertStoresConverge();
  }

  @Test
  void formerMemberThatSkipsASplitAfterARestoreDoesNotElectAStaleVoter() {
    cluster.assertStoresConverge();
    Disk backup = second.disk.copyDurableState();
    splitShard(SHARD_ID, CHILD_ID, CHILD_START_KEY);
    cluster.assertStoresConverge();
    third.crash();
    moveShard(CHILD_ID, List.of(3, 4, 5));
    cluster.incrementCounters(4);
    cluster.awaitCheckpoints();
    restoreDisk(second, backup);
    third.start();
    cluster.waitUntil(() -> second.getMetric("splits.skipped") == 1);
    third.crash();
    cluster.advanceMs(SETTINGS.tickMs());

    assertThat(second.listReplicas()).extracting(ReplicaStatus::shardId).contains(CHILD_ID);
    removeReplica(second, CHILD_ID, Map.of());
    second.restart();
    assertThat(second.listReplicas()).extracting(ReplicaStatus::shardId).doesNotContain(CHILD_ID);
    assertThat(getWaitReason(second, CHILD_ID)).isEqualTo(WaitReason.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void brokerThatMissedASplitAndLeftTheParentIsNoLostDisk(boolean isRestarted) {
    splitWithoutThirdAndEmptySecond();

    removeReplica(third, SHARD_ID, Map.of(CHILD_ID, CHILD_START_KEY));
    if (isRestarted) {
      third.restart();
    }

    cluster.assertStoresConverge();
  }

  @Test
  void missedShardIsNoLostDiskOnlyIfItIsNewerThanTheDiskAndHasTheBrokerAsAVoter() {
    splitWithoutThirdAndEmptySecond();
    removeReplica(third, SHARD_ID, Map.of());
    // The next process does not know the parent's range.
    third.restart();

    third.getManager().setDiskOrigin(CHILD_ID, createChildRoutes());
    assertShardWaits(CHILD_ID);
    third.getManager().setDiskOrigin(SHARD_ID, Map.of());
    assertShardWaits(CHILD_ID);
    third.getManager().setDiskOrigin(SHARD_ID, createChildRoutes());

    cluster.assertStoresConverge();
  }

  @Test
  void shardThatStartsInAFormerRangeIsNoLostDiskWithoutAnOrigin() {
    splitWithoutThirdAndEmptySecond();
    removeReplica(third, SHARD_ID, Map.of());
    assertShardWaits(CHILD_ID);

    third.getManager().setDiskOrigin(Integer.MAX_VALUE, createChildRoutes());

    cluster.assertStoresConverge();
  }

  @Test
  @ExpectedToFail(
      value = "Former ranges are not stored, and a disk without an origin has no other evidence",
      withExceptions = AssertionError.class)
  void shardThatStartsInAFormerRangeIsNoLostDiskAfterARestartWithoutAnOrigin() {
    splitWithoutThirdAndEmptySecond();
    removeReplica(third, SHARD_ID, Map.of());
    third.restart();

    third.getManager().setDiskOrigin(Integer.MAX_VALUE, createChildRoutes());

    cluster.assertStoresConverge();
  }

  @Test
  void erasedDiskStaysEmptyInAPartAfterItsParentIsVerified() {
    splitShard(SHARD_ID, CHILD_ID, CHILD_START_KEY);
    moveShard(SHARD_ID, List.of(3, 4, 5));
    first.crash();
    startEmpty(second);
    startEmpty(third);
    third.getManager().setDiskOrigin(Integer.MAX_VALUE, createChildRoutes());
    cluster.advanceMs(OBSERVATION_MS);
    assertThat(getStatus(third, SHARD_ID).verified()).isTrue();

    first.start();

    assertShardWaits(CHILD_ID);
  }

  @Test
  void partWhoseOfferComesFirstIsNoLostDiskAfterARestart() {
    cluster.assertStoresConverge();
    third.crash();
    splitShard(SHARD_ID, CHILD_ID, CHILD_START_KEY);
    cluster.incrementCounters(1);
    moveShard(SHARD_ID, List.of(1, 2, 4));
    third.start();
    third.getManager().setDiskOrigin(SHARD_ID, Map.of());
    removeReplica(third, SHARD_ID, Map.of());
    cluster.waitUntil(() -> third.getMetric("snapshots.installed") == 1);

    cluster.listBrokers().forEach(TestBroker::restart);
    startEmpty(second);

    cluster.assertStoresConverge();
  }

  /** A removal without start keys leaves the same records as one in stored format 2. */
  @Test
  void movingTheParentBackExplainsASplitThatItsRemovalDidNotRecord() {
    splitWithoutThirdAndEmptySecond();
    removeReplica(third, SHARD_ID, Map.of());
    assertShardWaits(CHILD_ID);
    cluster.listBrokers().forEach(TestBroker::restart);
    assertShardWaits(CHILD_ID);

    moveShard(SHARD_ID, List.of(1, 2, 3));
    removeReplica(cluster.getBroker(4), SHARD_ID, Map.of());

    cluster.assertStoresConverge();
  }

  @Test
  void brokerThatMissedTwoSplitsAndLeftTheChildIsNoLostDisk() {
    cluster.assertStoresConverge();
    third.crash();
    splitShard(SHARD_ID, CHILD_ID, CHILD_START_KEY);
    splitShard(CHILD_ID, GRANDCHILD_ID, GRANDCHILD_START_KEY);
    moveShard(CHILD_ID, List.of(1, 2, 4));
    cluster.incrementCounters(4);
    cluster.awaitCheckpoints();
    second.crash();
    assertShardWaits(GRANDCHILD_ID);
    startEmpty(second);
    third.start();
    cluster.waitUntil(() -> third.getMetric("snapshots.installed") == 1);
    third.restart();

    removeReplica(third, CHILD_ID, Map.of(SHARD_ID, 0L, GRANDCHILD_ID, GRANDCHILD_START_KEY));

    cluster.assertStoresConverge();
  }

  @Test
  void removalDoesNotExplainTheAbsenceOfAShardOutsideTheRemovedRange() {
    splitShard(SHARD_ID, CHILD_ID, CHILD_START_KEY);
    cluster.assertStoresConverge();
    moveShard(SHARD_ID, List.of(1, 2, 4));
    int otherShardId = 9;

    removeReplica(third, SHARD_ID, Map.of(otherShardId, (long) KEY_COUNT));

    assertThat(third.listReplicas()).extracting(ReplicaStatus::shardId).containsExactly(CHILD_ID);
  }

  @Test
  void vouchResumesAShardWhoseRestartedReplicaWasReceivingASnapshot() {
    cluster.assertStoresConverge();
    third.crash();
    cluster.incrementCounters(4);
    cluster.awaitCheckpoints();
    third.start();
    cluster.waitUntil(() -> third.host.listRoutes().size() == 1);
    cluster.waitUntil(() -> third.host.listRoutes().isEmpty());
    first.crash();
    assertShardWaits(SHARD_ID);

    assertThat(cluster.await(third.getManager().vouchForReplica(SHARD_ID))).isTrue();

    cluster.assertStoresConverge();
  }

  /** The parent also moves away from {@link #third}, which is down meanwhile. */
  private void splitWithoutThirdAndEmptySecond() {
    cluster.assertStoresConverge();
    third.crash();
    splitShard(SHARD_ID, CHILD_ID, CHILD_START_KEY);
    cluster.incrementCounters(1);
    moveShard(SHARD_ID, List.of(1, 2, 4));
    second.crash();
    assertShardWaits(CHILD_ID);
    startEmpty(second);
    third.start();
  }

  private void assertFormerMembersElectNoLeader(int shardId) {
    cluster.getBroker(4).crash();
    cluster.getBroker(5).crash();
    startEmpty(first);
    third.start();
    assertShardWaits(shardId);

    cluster.getBroker(4).start();
    cluster.getBroker(5).start();
    cluster.incrementCounters(1);
  }

  /** Returns why the stale replica on the third broker does not count {@code voter}. */
  private WaitReason getWaitReason(TestBroker voter, int shardId) {
    List.of(1, 4, 5).forEach(id -> cluster.getBroker(id).crash());
    third.start();
    cluster.advanceMs(OBSERVATION_MS);
    return getStatus(third, shardId).awaitedBrokers().stream()
        .filter(awaited -> awaited.brokerId() == voter.id)
        .findFirst()
        .orElseThrow()
        .reason();
  }

  private void assertShardWaits(int shardId) {
    cluster.advanceMs(OBSERVATION_MS);
    assertThat(cluster.findLeader(shardId)).isNull();
  }

  private void startEmpty(TestBroker broker) {
    restoreDisk(broker, Disk.createEmpty());
  }

  private void restoreDisk(TestBroker broker, Disk disk) {
    broker.crash();
    broker.disk = disk;
    broker.start();
  }

  private void splitShard(int shardId, int childId, long key) {
    SplitResult result =
        cluster.await(
            cluster
                .awaitLeader(shardId)
                .getManager()
                .splitShard(shardId, KEY_COUNT, childId, new SplitPoint.AtKeys(key)));
    assertThat(result).isEqualTo(SplitResult.APPLIED);
  }

  private void moveShard(int shardId, List<Integer> voterIds) {
    cluster.waitUntil(
        () -> {
          cluster
              .awaitLeader(shardId)
              .getManager()
              .changeMembership(shardId, new MoveTarget(voterIds));
          Members members = getMembers(shardId);
          return members.voterIds().equals(voterIds) && members.committed();
        });
  }

  private void removeReplica(TestBroker broker, int shardId, Map<Integer, Long> memberStartKeys) {
    long membershipIndex = getMembers(shardId).index();
    assertThat(
            cluster.await(
                broker.getManager().removeReplica(shardId, membershipIndex, memberStartKeys)))
        .isTrue();
  }

  private Members getMembers(int shardId) {
    return getStatus(cluster.awaitLeader(shardId), shardId).membership();
  }

  private static Map<Integer, ShardRoute> createChildRoutes() {
    return Map.of(
        CHILD_ID,
        ShardRoute.newBuilder().setShardId(CHILD_ID).setStartKey(CHILD_START_KEY).build());
  }

  private static ReplicaStatus getStatus(TestBroker broker, int shardId) {
    return broker.listReplicas().stream()
        .filter(status -> status.shardId() == shardId)
        .findFirst()
        .orElseThrow();
  }
}
