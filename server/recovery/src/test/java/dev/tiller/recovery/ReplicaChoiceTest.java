package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.recovery.StoppedReplica.Omissions;
import dev.tiller.shard.RowKey;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaChoiceTest extends RecoveryFixture {
  private static final RowKey STATE_KEY = createRowKey(Tables.STATE, LEFT_KEY, "key");

  @BeforeEach
  void markReplicas() {
    for (FakeBroker broker : brokers) {
      broker.replicas.get(1).rows.put(STATE_KEY, ByteString.copyFromUtf8(broker.toString()));
    }
  }

  @Test
  void majorityLosesNothingAndKeepsEveryRowIncludingUnknownTables() throws IOException {
    putRow(3, createRowKey(RowKey.MAX_TABLE, RIGHT_KEY, "later"), SHARD_ROW);
    brokers.remove(2);

    recoverCluster();

    assertThat(report.isExact()).isTrue();
    assertThat(report.queues()).isEmpty();
    assertThat(report.missingBrokers()).containsExactly("host-3");
    assertThat(recoveredRows).containsAllEntriesOf(getReplica(1, 3).rows);
  }

  @Test
  void higherTermPrecedesALongerLogAndTheUncommittedTailCounts() throws IOException {
    getReplica(1, 1).lastIndex = 200;
    getReplica(2, 1).term = 3;
    getReplica(2, 1).lastIndex = 102;
    getReplica(3, 1).term = 3;
    getReplica(3, 1).lastIndex = 101;

    recoverCluster();

    assertThat(getChosenBroker()).isEqualTo("broker-2");
    assertThat(report.isExact()).isTrue();
  }

  @Test
  void minorityListsOnlyItsOwnQueues() throws IOException {
    loseMajority(1);

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:RECENT");
    assertThat(report.rollbackEvidence()).isNull();
    assertThat(report.metadataMayBeBehind()).isFalse();
  }

  @Test
  void replicaThatMayHaveForgottenEntriesIsNoPartOfAMajority() throws IOException {
    brokers.remove(2);
    getReplica(2, 1).mayLackAcknowledgedEntries = true;

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:RECENT");
  }

  @Test
  void twoCopiesOfOneBrokerAreNoMajority() throws IOException {
    brokers.retainAll(List.of(brokers.get(0)));
    brokers.add(brokers.get(0));

    recoverCluster();

    assertThat(report.shards()).hasSize(4);
  }

  @Test
  void shardWithoutReplicasStartsEmptyUnderItsId() throws IOException {
    brokers.forEach(broker -> broker.replicas.remove(1));

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:WHOLE_SHARD");
    assertThat(recoveredRanges).containsEntry(1, LEFT);
  }

  @Test
  void entryThatOnlyAMinorityHasCommittedShowsThatAllShardsMayBeCopies() throws IOException {
    getReplica(3, 1).lastIndex = 150;
    getReplica(3, 1).committedIndex = 149;

    recoverCluster();

    assertThat(getChosenBroker()).isEqualTo("broker-3");
    assertEveryQueueIsListed("most of its replicas lack");
  }

  @Test
  void majorityWhoseNewestReplicaIsIncompleteIsReported() throws IOException {
    getReplica(3, 1).lastIndex = 150;
    getReplica(3, 1).omissions = Omissions.INSERTS;

    recoverCluster();

    assertEveryQueueIsListed("knows to be committed");
  }

  @Test
  void divergedReplicaIsReported() throws IOException {
    getReplica(1, 1).term = 3;
    getReplica(1, 1).lastIndex = 90;
    getReplica(1, 1).committedIndex = 80;

    recoverCluster();

    assertEveryQueueIsListed("different entries");
  }

  @Test
  void copyFromBeforeAMoveIsReported() throws IOException {
    MetadataRecord.Builder moved = createShard(1, LEFT);
    moved.getShardBuilder().setMembershipIndex(101);
    addRecord(moved);

    recoverCluster();

    assertEveryQueueIsListed("lacks a move");
  }

  @Test
  void stoppedShardIsReported() throws IOException {
    putRow(
        1,
        RowKey.of(Tables.SHARD, 0),
        SHARD_ROW.toBuilder().setRollbackEvidence("a lease is unknown").build());

    recoverCluster();

    assertEveryQueueIsListed("a lease is unknown");
  }

  @Test
  void olderCompleteReplicaPrecedesOneWithStaleRows() throws IOException {
    brokers.remove(2);
    getReplica(2, 1).lastIndex = 150;
    getReplica(2, 1).omissions = Omissions.ANY_WRITES;

    recoverCluster();

    assertThat(getChosenBroker()).isEqualTo("broker-1");
    assertThat(listAffectedQueues()).containsExactly("left:RECENT");
  }

  @ParameterizedTest
  @CsvSource({
    "INSERTS, 3, RECENT",
    "ANY_WRITES, 4, WHOLE_SHARD",
    "UNKNOWN, 3, WHOLE_SHARD",
    "UNKNOWN, 4, RECENT"
  })
  void incompleteSurvivorIsUsedOnlyIfItOmitsNothingButInsertions(
      Omissions omissions, int featureLevel, String expectedLoss) throws IOException {
    addRecord(
        MetadataRecord.newBuilder().setCluster(createCluster().setFeatureLevel(featureLevel)));
    loseMajority(1).omissions = omissions;

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:" + expectedLoss);
    assertThat(recoveredRows.containsKey(STATE_KEY)).isEqualTo(expectedLoss.equals("RECENT"));
    assertThat(report.shards().get(0).exported()).isEqualTo(expectedLoss.equals("WHOLE_SHARD"));
  }

  @Test
  void damageThatTheBackupFindsLeadsToAnotherReplica() throws IOException {
    getReplica(1, 1).lastIndex = 102;
    getReplica(1, 1).damagedTable = Tables.STATE;
    getReplica(2, 1).lastIndex = 101;
    Survey survey = surveyBrokers();

    assertThatThrownBy(() -> writeAndReadBackup(new RecoveryPlan(survey, 0)))
        .isInstanceOf(DamagedReplicaException.class);
    writeAndReadBackup(new RecoveryPlan(survey, 0));

    assertThat(getChosenBroker()).isEqualTo("broker-2");
    assertThat(report.isExact()).isTrue();
    assertThat(report.damagedReplicas()).singleElement().asString().contains("shard 1 in broker-1");
  }

  @Test
  void damageOfTheLastReplicaIsListedBeforeAnythingIsWritten() throws IOException {
    listReplicas(1).forEach(replica -> replica.damagedTable = Tables.MESSAGE);

    report = RecoveryPlan.createCheckedPlan(surveyBrokers(), 0, false, progress -> {}).getReport();

    assertThat(listAffectedQueues()).containsExactly("left:WHOLE_SHARD");
  }

  @Test
  void damagedShardsOfOneDirectoryShareALine() throws IOException {
    getReplica(1, 1).damagedTable = Tables.SHARD;
    getReplica(1, 2).damagedTable = Tables.SHARD;

    recoverCluster();

    assertThat(report.damagedReplicas())
        .singleElement()
        .asString()
        .contains("shard 1 in broker-1", "shards [2]");
  }

  @Test
  void fewerBrokersThanReplicasAreRefusedBeforeTheBackup() throws IOException {
    RecoveryPlan plan = new RecoveryPlan(surveyBrokers(), 0);

    assertThatThrownBy(() -> plan.checkBrokerCount(1)).hasMessageContaining("has 3 replicas");
    plan.checkBrokerCount(3);
    new RecoveryPlan(surveyBrokers(), 1).checkBrokerCount(1);
  }

  @Test
  void directoryOfAnotherClusterIsRefused() {
    brokers
        .get(2)
        .cache
        .add(
            MetadataRecord.newBuilder()
                .setVersion(99)
                .setCluster(createCluster().setClusterId("other"))
                .build());

    assertThatThrownBy(this::surveyBrokers)
        .hasMessage("broker-3 belongs to cluster other, but broker-1 to cluster old");
  }

  private String getChosenBroker() {
    return recoveredRows.get(STATE_KEY).toStringUtf8();
  }

  private void assertEveryQueueIsListed(String expectedEvidence) {
    assertThat(report.rollbackEvidence()).contains(expectedEvidence);
    assertThat(listAffectedQueues())
        .containsExactly("left:RECENT", "middle:RECENT", "right:RECENT");
    assertThat(report.metadataMayBeBehind()).isTrue();
  }
}
