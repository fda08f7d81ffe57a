package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.DirectoryLocation;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.Split;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The brokers 4 and 5 are lost, and with them two replicas of shard 1. Broker 6 has no replica.
 * Shard 3 has the positions of shard 1 up to 12.
 */
class InPlaceRecoveryTest extends RecoveryFixture {
  private static final RowKey WATERMARK_KEY =
      Tables.createKey(Tables.WATERMARK, RIGHT.start(), LEFT.start());

  private final FakeBroker spareBroker = new FakeBroker(6);

  @BeforeEach
  void loseTwoBrokers() {
    spareBroker.cache.addAll(brokers.get(0).cache);
    brokers.add(spareBroker);
    addRecord(
        MetadataRecord.newBuilder().setCluster(createCluster().setFeatureLevel(FeatureLevel.MAX)));
    for (int id = 4; id <= 6; id++) {
      addRecord(
          MetadataRecord.newBuilder()
              .setBroker(BrokerRecord.newBuilder().setBrokerId(id).setAddress("host-" + id)));
    }
    placeShard(0, new KeyRange(RouteKeys.CONTROLLER_KEY, 0), List.of(1, 2, 3));
    placeShard(1, LEFT, List.of(1, 4, 5));
    placeShard(2, MIDDLE, List.of(1, 2, 3));
    placeShard(3, RIGHT, List.of(1, 2, 3));
    loseMajority(1);
    putRow(
        3,
        WATERMARK_KEY,
        WatermarkRow.newBuilder().setPosition(12).setIssuerId(FIRST_ISSUER_ID).build());
  }

  @Test
  void intactShardsAreNotReadAndTheOtherMovesToSurvivors() throws IOException {
    listReplicas(3).forEach(replica -> replica.damagedTable = Tables.MESSAGE);

    recoverInPlace();

    assertThat(recoveredRanges).containsOnlyKeys(0, 1);
    ClusterMetadata metadata = getRecoveredMetadata();
    assertThat(metadata.getCluster().getClusterId()).hasSize(16);
    assertThat(metadata.getBrokers()).map(BrokerRecord::getBrokerId).containsExactly(1, 2, 3, 6);
    assertThat(metadata.getShardAt(LEFT.start()).getRoute().getReplicaIdsList())
        .containsExactly(1, 6, 2);
    assertThat(metadata.getShardAt(RIGHT.start()).getRoute().getReplicaIdsList())
        .containsExactly(1, 2, 3);
    assertThat(metadata.findQueueByName("left")).isNotNull();
    ShardRow row = getRecoveredShardRow(LEFT.start());
    assertThat(row.getNextOutboxPosition()).isGreaterThan(TransferRepair.SKIPPED_POSITION_COUNT);
    assertThat(row.getNextNumber()).isGreaterThan(SHARD_ROW.getNextNumber());
    assertThat(row.getSecretHigh()).isNotZero();
  }

  @Test
  void filesCannotBeRestoredAsABackup() throws IOException {
    recoverInPlace();

    assertThatThrownBy(() -> BackupReader.openBackup(new DirectoryLocation(backupDirectory), ""))
        .hasMessageContaining("no complete backup");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lost watermark",
        "missing replica",
        "former member",
        "forgotten entries",
        "unknown split",
        "retirement",
        "later generation",
        "undone commit",
        "move"
      })
  void shardThatIsNotIntactIsRebuilt(String cause) throws IOException {
    switch (cause) {
      case "lost watermark" ->
          putRow(
              3, WATERMARK_KEY, WatermarkRow.newBuilder().setPosition(12).setIssuerId(99).build());
      case "retirement" ->
          putRow(
              3,
              RowKey.of(Tables.SHARD, RIGHT.start()),
              SHARD_ROW.toBuilder().setRetiredVersion(5).build());
      case "later generation" -> {
        ShardRow.Builder row = SHARD_ROW.toBuilder().setEpoch(1L << 32);
        putRow(2, RowKey.of(Tables.SHARD, MIDDLE.start()), row.build());
        putRow(3, RowKey.of(Tables.SHARD, RIGHT.start()), row.setMinSourceGeneration(1).build());
      }
      case "undone commit" -> {
        ByteString prepare = encodePrepare(15, createRowKey(Tables.KEY, RIGHT_KEY, "k"), LEFT_KEY);
        RowKey key = Tables.createKey(Tables.OUTBOX, RIGHT.start(), 15);
        listReplicas(3).forEach(replica -> replica.rows.put(key, prepare));
      }
      case "missing replica" -> brokers.get(2).replicas.remove(3);
      case "former member" -> spareBroker.addReplica(3, RIGHT).lastIndex = 100;
      case "forgotten entries" -> getReplica(2, 3).mayLackAcknowledgedEntries = true;
      case "unknown split" ->
          listReplicas(3).forEach(replica -> replica.splits.add(new Split(4, List.of(RIGHT_KEY))));
      default -> {
        MetadataRecord.Builder record = createShard(3, RIGHT);
        record
            .getShardBuilder()
            .addAllTargetVoterIds(List.of(1, 2, 6))
            .getRouteBuilder()
            .addAllReplicaIds(List.of(1, 2, 3));
        addRecord(record);
      }
    }

    recoverInPlace();

    assertThat(recoveredRanges).containsKey(3).doesNotContainKey(2);
  }

  @Test
  void brokerWithADamagedWalIsRemoved() throws IOException {
    brokers.get(2).walEnd = OptionalLong.empty();

    recoverInPlace();

    assertThat(getRecoveredMetadata().getBrokers())
        .map(BrokerRecord::getBrokerId)
        .containsExactly(1, 2, 6);
    assertThat(recoveredRanges).containsOnlyKeys(0, 1, 2, 3);
  }

  /** Shard 2 has a part of the left queue, and another of the right one. */
  @Test
  void queueIsRecountedInAllItsPartsOrInNone() throws IOException {
    resizeShard(1, new KeyRange(0, LEFT_KEY));
    resizeShard(2, new KeyRange(LEFT_KEY, RIGHT_KEY));
    resizeShard(3, new KeyRange(RIGHT_KEY, RouteKeys.END_KEY));
    getReplica(1, 1).omissions = StoppedReplica.Omissions.INSERTS;
    QueueRow estimate = QueueRow.newBuilder().setMessageCount(7).setParkedKeyCount(2).build();
    putRow(2, RowKey.of(Tables.QUEUE, LEFT_KEY), estimate);
    putRow(2, RowKey.of(Tables.QUEUE, RIGHT.start()), estimate);
    putRow(3, RowKey.of(Tables.QUEUE, RIGHT_KEY), estimate);

    recoverInPlace();

    assertThat(recoveredRanges).containsOnlyKeys(0, 1, 2);
    assertThat(getRecoveredQueueRow(LEFT_KEY).getMessageCount()).isZero();
    assertThat(getRecoveredQueueRow(RIGHT.start())).isEqualTo(estimate);
    // The kept shard's own row counts none of its two parked keys.
    assertThat(
            getRecoveredShardRow(0).getParkedKeyCount()
                + getRecoveredShardRow(LEFT_KEY).getParkedKeyCount())
        .isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"older than others", "several directories", "needs 3 brokers", "not finalized"})
  void otherCasesNeedEmptyBrokers(String expectedReason) {
    switch (expectedReason) {
      case "older than others" -> getReplica(1, 2).committedIndex = 200;
      case "several directories" -> brokers.add(spareBroker);
      case "needs 3 brokers" -> brokers.subList(2, 4).clear();
      default ->
          addRecord(
              MetadataRecord.newBuilder()
                  .setCluster(createCluster().setFeatureLevel(FeatureLevel.V4)));
    }

    assertThatThrownBy(this::recoverInPlace).hasMessageContaining(expectedReason);
    assertThat(backupDirectory).isEmptyDirectory();
  }

  private void placeShard(int shardId, KeyRange range, List<Integer> voterIds) {
    MetadataRecord.Builder record = createShard(shardId, range);
    record.getShardBuilder().getRouteBuilder().addAllReplicaIds(voterIds);
    addRecord(record);
    listReplicas(shardId).forEach(replica -> replica.voterIds = voterIds);
  }

  private void resizeShard(int shardId, KeyRange range) {
    for (FakeReplica replica : listReplicas(shardId)) {
      replica.range = range;
      replica.rows.clear();
      replica.putRow(RowKey.of(Tables.SHARD, range.start()), SHARD_ROW);
    }
    placeShard(shardId, range, listReplicas(shardId).get(0).voterIds);
  }
}
