package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.wire.Hold;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.recovery.RecoveryReport.AffectedQueue;
import dev.tiller.recovery.RecoveryReport.Loss;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The queues of intact shards that a recovery lists. */
class QueueEffectsTest extends RecoveryFixture {
  private static final ShardRow MERGED_ROW =
      SHARD_ROW.toBuilder().setEpoch(1L << 32).setMinSourceGeneration(1).build();

  @ParameterizedTest
  @CsvSource({"0, COMMITS", "14, COMMITS", "15, NONE"})
  void preparedCommitIsUndoneUnlessTheSurvivorOfItsDestinationHasIt(long watermark, Loss loss)
      throws IOException {
    ByteString prepare = encodePrepare(15, createRowKey(Tables.KEY, LEFT_KEY, "owner"));
    listReplicas(1)
        .forEach(replica -> replica.rows.put(Tables.createKey(Tables.OUTBOX, 0, 15), prepare));
    if (watermark > 0) {
      putWatermark(3, RIGHT, LEFT, watermark);
    }
    loseMajority(3);

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:" + loss, "right:RECENT");
  }

  @ParameterizedTest
  @CsvSource({"18, true", "19, false"})
  void sourceIsUpstreamUnlessTheSurvivorHasAllItsRecords(long watermark, boolean isListed)
      throws IOException {
    putWatermark(3, RIGHT, LEFT, watermark);
    loseMajority(3);

    recoverCluster();

    assertThat(report.queues().contains(new AffectedQueue("left", Loss.NONE, false, true, false)))
        .isEqualTo(isListed);
    assertThat(report.queues()).hasSize(isListed ? 2 : 1);
  }

  @Test
  void repeatsReachTheWholePipeline() throws IOException {
    putWatermark(2, MIDDLE, LEFT, 15);
    putWatermark(3, RIGHT, MIDDLE, 6);
    loseMajority(1);

    recoverCluster();

    assertThat(report.queues()).contains(new AffectedQueue("right", Loss.NONE, true, false, true));
  }

  @Test
  void subscriberOfALostTopicRepeatsWithoutAWatermark() throws IOException {
    MetadataRecord.Builder topic = createQueue(RouteKeys.toQueueId(4), Topics.toCatalogName("t"));
    topic
        .getQueueBuilder()
        .getQueueBuilder()
        .getTopicBuilder()
        .addSubscriptionsBuilder()
        .setQueueId(RIGHT_QUEUE_ID);
    addRecord(topic);
    brokers.forEach(broker -> broker.replicas.remove(1));

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:WHOLE_SHARD", "right:NONE");
  }

  @Test
  void pendingRecordRepeatsIfAMergeMayHaveDeletedItsWatermark() throws IOException {
    putMergedRows();
    loseMajority(1).rows.put(Tables.createKey(Tables.OUTBOX, 0, 15), encodeRecord(15, RIGHT_KEY));

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:RECENT", "right:NONE");
  }

  @Test
  void childOfALostSplitRepeatsTheLocalOutputsOfItsParent() throws IOException {
    loseMajority(1).range = new KeyRange(LEFT.start(), MIDDLE.end());

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:RECENT", "middle:NONE");
  }

  @Test
  void queuesOfAShardThatKnowsALostChangeMayBePartlyDeleted() throws IOException {
    loseMajority(0);
    putRow(1, RowKey.of(Tables.SHARD, 0), SHARD_ROW.toBuilder().setMinCatalogVersion(50).build());

    recoverCluster();

    assertThat(listAffectedQueues()).containsExactly("left:IF_DELETED");
  }

  /** An earlier recovery has raised the positions of the hold's source, which has merged since. */
  @Test
  void emptyShardAnswersTheHoldsOfTheShardsThatItHadAbsorbed() throws IOException {
    Hold hold =
        Hold.newBuilder()
            .setSourceStartKey(LEFT_KEY)
            .setPosition(3 * TransferRepair.SKIPPED_POSITION_COUNT)
            .build();
    ByteString message =
        RowCodec.encodeRow(MessageRow.newBuilder().setHold(hold).build(), ByteString.EMPTY);
    putMergedRows();
    listReplicas(3)
        .forEach(replica -> replica.rows.put(createMessageKey(RIGHT_KEY, "k", 1), message));
    brokers.forEach(broker -> broker.replicas.remove(1));

    recoverCluster();

    assertThat(ShardMetadata.mayBeAbsorbed(getRecoveredShardRow(0), LEFT_KEY)).isTrue();
    assertThat(getRecoveredShardRow(0).getNextOutboxPosition()).isGreaterThan(hold.getPosition());
  }

  private void putMergedRows() {
    putRow(1, RowKey.of(Tables.SHARD, LEFT.start()), MERGED_ROW);
    putRow(2, RowKey.of(Tables.SHARD, MIDDLE.start()), MERGED_ROW);
    putRow(3, RowKey.of(Tables.SHARD, RIGHT.start()), MERGED_ROW);
  }

  private void putWatermark(int shardId, KeyRange destination, KeyRange source, long position) {
    putRow(
        shardId,
        Tables.createKey(Tables.WATERMARK, destination.start(), source.start()),
        WatermarkRow.newBuilder()
            .setPosition(position)
            .setIssuerId(position < 15 ? FIRST_ISSUER_ID : LAST_ISSUER_ID)
            .build());
  }
}
