package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains the {@link SizeSample} of a store that is being opened. Methods block. */
final class SizeSampleLoader {
  private static final Logger LOG = LoggerFactory.getLogger(SizeSampleLoader.class);

  /** An empty row that shows that the stored sample covers all rows. */
  private static final ByteString MARKER_KEY = SizeSample.END_KEY;

  private static final int PAGE_ROW_COUNT = 4096;
  private static final int PAGE_BYTES = 4 << 20;

  private SizeSampleLoader() {}

  /**
   * Reads the stored sample. If it is missing or damaged, reads every row to draw a new one, which
   * the caller stores by writing {@code updates}.
   */
  static SizeSample loadSample(CheckpointReader store, CheckpointBatch updates) {
    try {
      if (store.multiGet(List.of(MARKER_KEY)).get(0) != null) {
        SizeSample sample = new SizeSample();
        visitRows(store, SizeSample.START_KEY, SizeSample.END_KEY, sample::loadElement);
        return sample;
      }
    } catch (CorruptionException e) {
      LOG.warn("The size sample is damaged; reading all rows to replace it", e);
    }
    return drawSample(store, updates);
  }

  private static SizeSample drawSample(CheckpointReader store, CheckpointBatch updates) {
    SizeSample sample = new SizeSample();
    updates.deleteRange(SizeSample.START_KEY, SizeSample.END_KEY);
    updates.put(MARKER_KEY, ByteString.EMPTY);
    for (int firstByte = 0; firstByte < 0xff; firstByte++) {
      try {
        visitRows(
            store,
            ByteString.copyFrom(new byte[] {(byte) firstByte}),
            ByteString.copyFrom(new byte[] {(byte) (firstByte + 1)}),
            row -> sample.recordPut(row.key().toByteArray(), row.value().size(), updates));
      } catch (CorruptionException e) {
        LOG.warn("Size estimates omit rows with first key byte {}", firstByte, e);
      }
    }
    return sample;
  }

  private static void visitRows(
      CheckpointReader store, ByteString startKey, ByteString endKey, Consumer<KeyValue> visitor) {
    ScanResult page = store.scan(startKey, endKey, PAGE_ROW_COUNT, PAGE_BYTES);
    page.rows().forEach(visitor);
    while (page.limitReached()) {
      page = store.scan(page.getResumeKey(), endKey, PAGE_ROW_COUNT, PAGE_BYTES);
      page.rows().forEach(visitor);
    }
  }
}
