package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.idempotency.IdempotencyTables;
import dev.tiller.queue.rows.DelayIndexBuild;
import dev.tiller.queue.rows.IdempotencyQueueRow;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.Split;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Shard 1 has split inside its queue. Its parent has three messages below the split and five above.
 */
class LostSplitTest extends RecoveryFixture {
  private static final long QUEUE_START = RouteKeys.getQueueStart(LEFT_QUEUE_ID);
  private static final long SPLIT_KEY = LEFT_KEY + 1;
  private static final KeyRange PARENT = new KeyRange(0, SPLIT_KEY);
  private static final KeyRange CHILD = new KeyRange(SPLIT_KEY, LEFT.end());
  private static final RowKey UPPER_KEY = createRowKey(Tables.KEY, SPLIT_KEY + 1, "upper");
  private static final WatermarkRow WATERMARK =
      WatermarkRow.newBuilder().setPosition(16).setIssuerId(LAST_ISSUER_ID).build();

  @BeforeEach
  void writeParentRows() {
    putRow(
        1,
        createRowKey(Tables.KEY, LEFT_KEY, "lower"),
        KeyRow.newBuilder().setMessageCount(3).build());
    putRow(1, UPPER_KEY, KeyRow.newBuilder().setMessageCount(5).setParked(true).build());
    putRow(1, createRowKey(Tables.DELAYED_MESSAGE, SPLIT_KEY + 1, "delayed"), SHARD_ROW);
    putRow(
        1,
        RowKey.of(Tables.QUEUE, QUEUE_START),
        QueueRow.newBuilder()
            .setMessageCount(8)
            .setParkedKeyCount(1)
            .setDelayedCount(1)
            .setDelayIndexRowCount(1)
            .setHasStates(true)
            .build());
    putRow(1, Tables.createKey(Tables.WATERMARK, 0, RIGHT.start()), WATERMARK);
  }

  @Test
  void splitInTheLogGivesItsChildWithoutAnyLoss() throws IOException {
    putRow(1, RowKey.of(Tables.SHARD, SPLIT_KEY), SHARD_ROW);
    listReplicas(1).forEach(replica -> replica.splits.add(new Split(9, List.of(SPLIT_KEY))));

    recoverCluster();

    assertThat(recoveredRanges).containsEntry(1, PARENT).containsEntry(9, CHILD);
    assertThat(report.isExact()).isTrue();
    assertThat(recoveredRows).containsAllEntriesOf(getReplica(1, 1).rows);
  }

  @Test
  void uncommittedSplitOfADeposedLeaderIsIgnored() throws IOException {
    getReplica(1, 1).splits.add(new Split(9, List.of(SPLIT_KEY)));
    getReplica(1, 1).lastIndex = 101;
    getReplica(2, 1).term = 3;

    recoverCluster();

    assertThat(recoveredRanges).containsEntry(1, LEFT).doesNotContainKey(9);
  }

  @Test
  void parentIsShortenedToASurvivingChild() throws IOException {
    RowKey prepareKey = Tables.createKey(Tables.OUTBOX, 0, 16);
    loseMajority(1).rows.put(prepareKey, encodePrepare(16, UPPER_KEY));
    for (FakeBroker broker : brokers.subList(1, 3)) {
      FakeReplica child = broker.addReplica(9, CHILD);
      child.lastIndex = 5;
      child.committedIndex = 5;
      child
          .putRow(RowKey.of(Tables.SHARD, SPLIT_KEY), SHARD_ROW)
          .putRow(
              RowKey.of(Tables.QUEUE, SPLIT_KEY), QueueRow.newBuilder().setMessageCount(6).build())
          .putRow(UPPER_KEY, KeyRow.newBuilder().setMessageCount(2).build());
    }

    recoverCluster();

    assertThat(recoveredRanges).containsEntry(1, PARENT).containsEntry(9, CHILD);
    assertThat(getRecoveredQueueRow(QUEUE_START))
        .extracting(
            QueueRow::getMessageCount, QueueRow::getDelayedCount, QueueRow::getDelayIndexNeedsTrim)
        .containsExactly(3L, 0L, true);
    assertThat(getRecoveredQueueRow(SPLIT_KEY).getMessageCount()).isEqualTo(2);
    assertThat(recoveredRows).doesNotContainKey(prepareKey);
    assertThat(listAffectedQueues()).containsExactly("left:RECENT", "right:NONE");
  }

  @Test
  void unindexedTimersAreCountedInThePartThatHasThem() throws IOException {
    TimerRow.Builder timer = TimerRow.newBuilder().setRecord(ByteString.EMPTY);
    putRow(1, createRowKey(Tables.TIMER, LEFT_KEY, "a"), timer.setDueMs(5000).build());
    putRow(1, createRowKey(Tables.TIMER, SPLIT_KEY, "b"), timer.setDueMs(9000).build());
    putRow(1, createRowKey(Tables.TIMER, SPLIT_KEY, "c"), timer.setDueMs(7000).build());
    putRow(1, createRowKey(Tables.TIMER, SPLIT_KEY, "indexed"), timer.clearRecord().build());
    addRecord(createShard(9, CHILD));
    loseMajority(1);

    recoverCluster();

    assertThat(List.of(getRecoveredQueueRow(QUEUE_START), getRecoveredQueueRow(SPLIT_KEY)))
        .extracting(
            QueueRow::getUnindexedTimerCount,
            QueueRow::getMinUnindexedDueMs,
            QueueRow::getDelayedCount)
        .containsExactly(tuple(1L, 5000L, 1L), tuple(2L, 7000L, 3L));
  }

  @Test
  void lostChildThatTheMetadataKnowsIsCutFromItsParent() throws IOException {
    int horizonTable = IdempotencyTables.QUEUES.id();
    IdempotencyQueueRow horizon =
        IdempotencyQueueRow.newBuilder().setHorizonMs(7).setHasRecords(true).build();
    putRow(1, RowKey.of(horizonTable, QUEUE_START), horizon);
    addRecord(createShard(9, CHILD));
    loseMajority(1);

    recoverCluster();

    assertThat(recoveredRanges).containsEntry(1, PARENT).containsEntry(9, CHILD);
    assertThat(recoveredRows)
        .containsKey(UPPER_KEY)
        .containsEntry(RowKey.of(horizonTable, SPLIT_KEY), horizon.toByteString())
        .containsEntry(
            Tables.createKey(Tables.WATERMARK, SPLIT_KEY, RIGHT.start()), WATERMARK.toByteString());
    assertThat(getRecoveredQueueRow(SPLIT_KEY))
        .isEqualTo(
            QueueRow.newBuilder()
                .setMessageCount(5)
                .setMessageCountError(0)
                .setParkedKeyCount(1)
                .setDelayedCount(1)
                .setHasStates(true)
                .setDelayIndexBuild(
                    DelayIndexBuild.newBuilder()
                        .setEndNumber(SHARD_ROW.getNextNumber())
                        .setCursorRouteKey(SPLIT_KEY))
                .build());
    assertThat(getRecoveredShardRow(SPLIT_KEY).getParkedKeyCount()).isEqualTo(1);
  }

  @Test
  void lostChildThatOnlyAWatermarkKnowsBecomesAShardThatCanReleaseItsHolds() throws IOException {
    putRow(
        3,
        Tables.createKey(Tables.WATERMARK, RIGHT.start(), SPLIT_KEY),
        WatermarkRow.newBuilder().setPosition(90).setIssuerId(99).build());

    recoverCluster();

    assertThat(recoveredRanges).containsEntry(1, PARENT).containsEntry(4, CHILD);
    assertThat(getRecoveredShardRow(SPLIT_KEY).getNextOutboxPosition()).isGreaterThan(90);
    assertThat(report.rollbackEvidence()).isEqualTo("shard 1 lacks a split");
  }
}
