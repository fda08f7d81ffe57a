package dev.tiller.storage.wal;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Implements {@link PayloadSource#readRanges} with one window of blocks. Not thread-safe. */
final class RangeReader {
  /** Copying this many unneeded blocks costs about as much as another system call. */
  private static final int MAX_GAP_BLOCK_COUNT = 2;

  private final SegmentFiles files;
  private final RecordReader reader;
  private final int sectorBytes;
  private final int maxGapBytes;
  private final int windowBytes;

  RangeReader(SegmentFiles files, ByteBuffer window) {
    this.files = files;
    reader = new RecordReader(files, window, 0);
    sectorBytes = files.getManifest().sectorBytes();
    maxGapBytes = MAX_GAP_BLOCK_COUNT * files.getManifest().blockBytes();
    windowBytes = window.capacity();
  }

  List<byte @Nullable []> readRanges(List<PayloadRange> ranges, Runnable onProgress) {
    long[] starts = new long[ranges.size()];
    Arrays.setAll(starts, index -> ranges.get(index).getStartPosition(sectorBytes));
    int[] order = IntStream.range(0, starts.length).toArray();
    LongArrays.quickSortIndirect(order, starts);
    byte[] @Nullable [] contents = new byte[starts.length][];
    long groupEndPosition = 0;
    int groupEndRank = 0;
    for (int rank = 0; rank < order.length; rank++) {
      int index = order[rank];
      while (groupEndRank == rank
          || (groupEndRank < order.length
              && starts[order[groupEndRank]] - groupEndPosition <= maxGapBytes
              && groupEndPosition - starts[index] < windowBytes)) {
        groupEndPosition = ranges.get(order[groupEndRank++]).getEndPosition(sectorBytes);
      }
      contents[index] = readRange(ranges.get(index), groupEndPosition);
      onProgress.run();
    }
    return Arrays.asList(contents);
  }

  /** A segment is overwritten or deleted only after the manifest has ceased to list it. */
  private byte @Nullable [] readRange(PayloadRange range, long readEndPosition) {
    long startPosition = range.getStartPosition(sectorBytes);
    try {
      byte[] content = reader.readData(startPosition, range.length(), readEndPosition);
      return files.getManifest().containsRange(range) ? content : null;
    } catch (IOException | CorruptionException e) {
      if (e instanceof EOFException || !files.getManifest().containsRange(range)) {
        return null;
      }
      throw new StorageException("cannot read the WAL at position " + startPosition, e);
    }
  }
}
