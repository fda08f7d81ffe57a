package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.replica.SplitPoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The size of the rows that each child of a split inherits. */
class SplitSizeTest {
  private static final long MAX_ENTRY_BYTES = 128 << 20;

  private final TestCluster cluster = new TestCluster();
  private final TestShard parent = cluster.getShard(BILLING);

  @ParameterizedTest
  @CsvSource({"65535, 0", "5100, 64"})
  void estimateCoversWatermarksThatExceedAnEntry(int sourceCount, int skippedQueueCount) {
    parent.stopLeader();
    storeWatermarks(sourceCount, skippedQueueCount);
    parent.startLeader();
    cluster.loop.advanceMs(1000);
    long estimatedBytes = parent.service.estimateBytesPerChild();
    long splitKey = parent.range.start() + 1;

    assertThat(cluster.splitShard(splitKey)).isTrue();

    long childBytes =
        cluster.findShard(splitKey).rows.entrySet().stream()
            .mapToLong(row -> RowKeys.encodeKey(row.getKey()).size() + row.getValue().size())
            .sum();
    assertThat(childBytes * (SplitPoint.MAX_PART_COUNT - 1)).isGreaterThan(MAX_ENTRY_BYTES);
    assertThat(estimatedBytes).isBetween(childBytes, 3 * childBytes);
  }

  private void storeWatermarks(int sourceCount, int skippedQueueCount) {
    WatermarkRow.Builder watermark = WatermarkRow.newBuilder().setPosition(1 << 30).setIssuerId(1);
    for (int queueId = 1; queueId <= skippedQueueCount; queueId++) {
      watermark.putPositionsByQueue(queueId, 1 << 29);
    }
    watermark.setCompletedBelow(1 << 30).setMinEpoch(1);
    for (long sourceKey = 1; sourceKey <= sourceCount; sourceKey++) {
      parent.rows.put(
          Tables.createKey(Tables.WATERMARK, parent.range.start(), sourceKey),
          watermark.build().toByteString());
    }
  }
}
