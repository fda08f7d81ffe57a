package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.recovery.StoppedReplica.Omissions;
import dev.tiller.shard.RowKey;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shard 1 is the source, and shard 3 its destination. */
class TransferRepairTest extends RecoveryFixture {
  private static final RowKey WATERMARK_KEY = Tables.createKey(Tables.WATERMARK, RIGHT.start(), 0);
  private static final RowKey OWNER = createRowKey(Tables.KEY, LEFT_KEY, "owner");
  private static final RowKey EARLIER_PREPARE = Tables.createKey(Tables.OUTBOX, 0, 12);
  private static final RowKey EARLIER_RECORD = Tables.createKey(Tables.OUTBOX, 0, 13);
  private static final RowKey LAST_PREPARE = Tables.createKey(Tables.OUTBOX, 0, 15);

  @BeforeEach
  void writeOutbox() {
    for (FakeReplica replica : listReplicas(1)) {
      replica.rows.put(EARLIER_PREPARE, encodePrepare(12, OWNER));
      replica.rows.put(EARLIER_RECORD, encodeRecord(13, RIGHT_KEY));
      replica.rows.put(LAST_PREPARE, encodePrepare(15, OWNER));
    }
  }

  @Test
  void consistentTransferIsLeftToTheNewLeaders() throws IOException {
    putWatermark(createWatermark(19, LAST_ISSUER_ID).setMinEpoch(2).setCompletedBelow(20));

    recoverCluster();

    assertThat(report.isExact()).isTrue();
    assertThat(recoveredRows)
        .containsKey(WATERMARK_KEY)
        .containsAllEntriesOf(getReplica(1, 1).rows);
  }

  @Test
  void watermarkOfAForgottenIssuerIsNoEvidence() throws IOException {
    putWatermark(createWatermark(4, 99));

    recoverCluster();

    assertThat(report.isExact()).isTrue();
    assertThat(recoveredRows).containsKey(WATERMARK_KEY);
  }

  @Test
  void sourceContinuesAboveAWatermarkThatStillRemovesItsDuplicates() throws IOException {
    long position = 2 * TransferRepair.SKIPPED_POSITION_COUNT;
    putWatermark(createWatermark(position, LAST_ISSUER_ID));
    loseMajority(1);

    recoverCluster();

    assertThat(getRecoveredShardRow(0).getNextOutboxPosition()).isGreaterThan(position);
    assertThat(recoveredRows).containsKeys(WATERMARK_KEY, EARLIER_RECORD);
    assertThat(listAffectedQueues()).containsExactly("left:RECENT", "right:NONE");
    assertThat(listRepeatingQueues()).contains("right");
  }

  @Test
  void destinationThatHasOnlyCompletedCommitsRepeatsNothing() throws IOException {
    putWatermark(createWatermark(9, FIRST_ISSUER_ID));
    loseMajority(1);

    recoverCluster();

    assertThat(listRepeatingQueues()).containsExactly("left");
    assertThat(listAffectedQueues()).containsExactly("left:RECENT", "right:NONE");
  }

  @ParameterizedTest
  @CsvSource({"17, 99, 0", "12, 73, 0", "17, 73, 3"})
  void watermarkOfALostLeaderDecidesNoPendingRecord(long position, long issuerId, long minEpoch)
      throws IOException {
    putWatermark(createWatermark(position, issuerId).setMinEpoch(minEpoch));
    loseMajority(1);

    recoverCluster();

    assertThat(recoveredRows).doesNotContainKey(WATERMARK_KEY).containsKey(EARLIER_RECORD);
    assertThat(listAffectedQueues()).containsExactly("left:RECENT", "right:NONE");
    assertThat(listRepeatingQueues()).contains("right");
  }

  @ParameterizedTest
  @CsvSource({"20, 73, 0, 0", "17, 99, 0, 0", "17, 73, 3, 0", "17, 73, 0, 21"})
  void destinationAheadOfAMajorityShowsOlderCopies(
      long position, long issuerId, long minEpoch, long completedBelow) throws IOException {
    putWatermark(
        createWatermark(position, issuerId)
            .setMinEpoch(minEpoch)
            .setCompletedBelow(completedBelow));

    recoverCluster();

    assertThat(report.rollbackEvidence()).isEqualTo("shard 1 lacks outputs that shard 3 knows");
    assertThat(listAffectedQueues())
        .containsExactly("left:RECENT", "middle:RECENT", "right:RECENT");
  }

  @Test
  void sourceThatMayBeBehindDropsThePreparesThatItsLastLeaderMayHaveDropped() throws IOException {
    putWatermark(createWatermark(13, FIRST_ISSUER_ID).setMinEpoch(2));
    loseMajority(1);

    recoverCluster();

    assertThat(recoveredRows)
        .doesNotContainKey(EARLIER_PREPARE)
        .containsKeys(EARLIER_RECORD, LAST_PREPARE);
  }

  @Test
  void prepareOfAKeyWithMissingMessagesIsDropped() throws IOException {
    loseMajority(1).putRow(OWNER, KeyRow.newBuilder().setMessageCount(1).build()).omissions =
        Omissions.INSERTS;

    recoverCluster();

    assertThat(recoveredRows).doesNotContainKey(LAST_PREPARE);
  }

  @Test
  void emptySourceContinuesAboveItsHoldsAndIsNotFenced() throws IOException {
    putWatermark(createWatermark(17, LAST_ISSUER_ID).setMinEpoch(2));
    brokers.forEach(broker -> broker.replicas.remove(1));

    recoverCluster();

    assertThat(getRecoveredShardRow(0).getNextOutboxPosition()).isGreaterThan(17);
    assertThat(recoveredRows).doesNotContainKey(WATERMARK_KEY);
    assertThat(listAffectedQueues()).containsExactly("left:WHOLE_SHARD", "right:NONE");
    assertThat(listRepeatingQueues()).contains("right");
  }

  private static WatermarkRow.Builder createWatermark(long position, long issuerId) {
    return WatermarkRow.newBuilder().setPosition(position).setIssuerId(issuerId);
  }

  private void putWatermark(WatermarkRow.Builder watermark) {
    putRow(3, WATERMARK_KEY, watermark.build());
  }
}
