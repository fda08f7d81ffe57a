package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.Merge;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 3 has absorbed shard 4, of which broker 3 has an old replica. */
class MergedShardTest extends RecoveryFixture {
  private static final long RETIRED_KEY = RIGHT.start() + (1L << 40);
  private static final RowKey NEW_STATE_KEY = createRowKey(Tables.STATE, RETIRED_KEY + 1, "new");
  private static final RowKey OLD_STATE_KEY = createRowKey(Tables.STATE, RETIRED_KEY + 1, "old");
  private static final RowKey WATERMARK_KEY =
      Tables.createKey(Tables.WATERMARK, LEFT.start(), RETIRED_KEY);

  @BeforeEach
  void mergeShards() {
    ShardRow.Builder row = SHARD_ROW.toBuilder();
    row.getMergesBuilder().setRangeVersion(7).setFirstKey(RETIRED_KEY);
    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      getReplica(brokerId, 3).rangeVersion = 7;
      getReplica(brokerId, 3)
          .putRow(RowKey.of(Tables.SHARD, RIGHT.start()), row.build())
          .putRow(NEW_STATE_KEY, SHARD_ROW);
    }
    FakeReplica lagging = getReplica(3, 3);
    lagging.range = new KeyRange(RIGHT.start(), RETIRED_KEY);
    lagging.lastIndex = 50;
    lagging.committedIndex = 50;
    brokers
        .get(2)
        .addReplica(4, new KeyRange(RETIRED_KEY, RouteKeys.END_KEY))
        .putRow(OLD_STATE_KEY, SHARD_ROW);
    putRow(1, WATERMARK_KEY, WatermarkRow.newBuilder().setPosition(17).setIssuerId(99).build());
  }

  @Test
  void retiredReplicaAndWatermarkAreNoEvidenceOfALostSplit() throws IOException {
    recoverCluster();

    assertThat(report.isExact()).isTrue();
    assertThat(recoveredRanges).containsEntry(3, RIGHT).doesNotContainKey(4);
    assertThat(recoveredRows)
        .containsKey(NEW_STATE_KEY)
        .doesNotContainKeys(OLD_STATE_KEY, WATERMARK_KEY);
  }

  @Test
  void mergeAfterTheCheckpointCounts() throws IOException {
    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      getReplica(brokerId, 3).rangeVersion = 0;
      getReplica(brokerId, 3).range = getReplica(3, 3).range;
      getReplica(brokerId, 3).lastMerge = new Merge(RouteKeys.END_KEY, 7);
    }
    retiredReplicaAndWatermarkAreNoEvidenceOfALostSplit();
  }

  @Test
  void watermarkAboveTheMergedPositionsShowsALostSplit() throws IOException {
    putRow(1, WATERMARK_KEY, WatermarkRow.newBuilder().setPosition(20).setIssuerId(99).build());

    recoverCluster();

    assertThat(report.rollbackEvidence()).contains("lacks a split");
  }

  @Test
  void sourceFromBeforeATrimIsReported() throws IOException {
    putRow(
        1,
        RowKey.of(Tables.SHARD, LEFT.start()),
        SHARD_ROW.toBuilder().setEpoch(1L << 32).setMinSourceGeneration(1).build());

    recoverCluster();

    assertThat(report.rollbackEvidence()).contains("lacks an epoch");
  }
}
