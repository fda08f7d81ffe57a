package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Empties the values that an entry writes to rows which a committed entry has since deleted.
 *
 * <p>The result can stand in for the entry in any log. Every replica that applies it goes on to
 * apply the deletion, and no service reads rows before it has applied every committed entry.
 */
final class PayloadCompactor {
  /** A smaller value is cheaper to send than to look up. */
  private static final int MIN_VALUE_BYTES = 64;

  private PayloadCompactor() {}

  /** Compacts a payload that has been applied to {@code buffer}. */
  static ByteString compactPayload(ByteString payload, WriteBuffer buffer) {
    MutationDecoder decoder = new MutationDecoder(payload);
    // The start and end offset of each omitted value, including its length.
    IntArrayList omittedBounds = new IntArrayList();
    int sizeBytes = payload.size();
    while (decoder.readMutation()) {
      if (decoder.getValueLength() >= MIN_VALUE_BYTES && !buffer.containsRow(decoder)) {
        int startOffset = decoder.getKeyOffset() + decoder.getKeyLength();
        int endOffset = decoder.getValueOffset() + decoder.getValueLength();
        omittedBounds.add(startOffset);
        omittedBounds.add(endOffset);
        sizeBytes -= endOffset - startOffset - 1;
      }
    }
    if (omittedBounds.isEmpty()) {
      return payload;
    }
    byte[] compacted = new byte[sizeBytes];
    int sourceOffset = decoder.getEndOffset() - payload.size();
    int targetOffset = 0;
    for (int index = 0; index < omittedBounds.size(); index += 2) {
      int keptBytes = omittedBounds.getInt(index) - sourceOffset;
      System.arraycopy(decoder.getArray(), sourceOffset, compacted, targetOffset, keptBytes);
      // The skipped byte is zero, which is the length of an empty value.
      targetOffset += keptBytes + 1;
      sourceOffset = omittedBounds.getInt(index + 1);
    }
    System.arraycopy(
        decoder.getArray(), sourceOffset, compacted, targetOffset, sizeBytes - targetOffset);
    return UnsafeByteOperations.unsafeWrap(compacted);
  }
}
