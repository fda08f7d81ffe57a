package dev.tiller.storage.wal;

import java.nio.ByteBuffer;
import java.util.List;

/** The encoded records of one flush. Both positions are block-aligned. */
record Batch(long startPosition, long endPosition, List<ByteBuffer> buffers) {
  long getSizeBytes() {
    return endPosition - startPosition;
  }
}
