package dev.tiller.storage.wal;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The encoded records of one flush. All positions are block-aligned.
 *
 * @param writeEndPosition the end of the padding, which may overlap the next batch
 */
record Batch(
    long startPosition, long endPosition, long writeEndPosition, List<ByteBuffer> buffers) {
  long getSizeBytes() {
    return endPosition - startPosition;
  }
}
