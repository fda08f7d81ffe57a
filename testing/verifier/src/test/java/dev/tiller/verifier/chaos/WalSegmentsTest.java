package dev.tiller.verifier.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class WalSegmentsTest {
  private static final int BATCH_OFFSET = 4096;
  private static final short SHARD_1_FIELD = 0x0801;
  private static final short SHARD_8_FIELD = 0x0808;

  private final ByteBuffer segment = createSegment();

  @Test
  void entryBelongsToTheShardInItsHeaderWhateverItsBodyContains() throws IOException {
    segment.putInt(BATCH_OFFSET + 200, 200).putShort(BATCH_OFFSET + 204, SHARD_1_FIELD);

    assertThat(WalSegments.findEntryOffsets(segment, 8)).containsExactly(BATCH_OFFSET + 369);
    assertThat(WalSegments.findEntryOffsets(segment, 1)).containsExactly(BATCH_OFFSET + 785);
    assertThat(WalSegments.findEntryOffsets(segment, 2)).isEmpty();
  }

  @Test
  void tornBatchIsSkipped() throws IOException {
    segment.putLong(BATCH_OFFSET + 512, 0);

    assertThat(WalSegments.findEntryOffsets(segment, 8)).isEmpty();
  }

  /** Creates one batch with 600 bytes of shard 8, which span two sectors, and 200 of shard 1. */
  private static ByteBuffer createSegment() {
    ByteBuffer segment = ByteBuffer.allocate(3 * 4096);
    ByteBuffer batch = segment.slice(BATCH_OFFSET, 4096);
    for (int offset = 0; offset < batch.limit(); offset += 512) {
      batch.putLong(offset, BATCH_OFFSET);
    }
    batch.putInt(8, 840);
    batch.putInt(16, 600).putShort(20, SHARD_8_FIELD);
    batch.putInt(632, 200).putShort(636, SHARD_1_FIELD);
    return segment;
  }
}
