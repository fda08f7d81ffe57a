package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationEncoder;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.BitSet;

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
  static SharedBuffer compactPayload(SharedBuffer source, WriteBuffer buffer) {

    MutationDecoder decoder = new MutationDecoder().reset(source);
    BufferWriter writer = new BufferWriter();
    BitSet emptiedIndexes = new BitSet();
    MutationEncoder.beginPayload(writer);
    for (int index = 0; decoder.readMutation(); index++) {
      writer.writeBytes(source, decoder.getKeyOffset(), decoder.getKeyLength());
      if (decoder.getValueLength() >= MIN_VALUE_BYTES && !buffer.containsRow(decoder)) {
        emptiedIndexes.set(index);
      } else {
        writer.writeBytes(source, decoder.getValueOffset(), decoder.getValueLength());
      }
    }
    if (emptiedIndexes.isEmpty()) {
      writer.discard();
      return source.retain();
    }
    int splitOffset = MutationEncoder.writeSplit(writer, decoder.reset(source).getSplit());
    for (int index = 0; decoder.readMutation(); index++) {
      int valueLength = emptiedIndexes.get(index) ? 0 : decoder.getValueLength();
      MutationEncoder.writeDescriptor(
          writer, decoder.getType(), decoder.getKeyLength(), valueLength, decoder.getDistance());
    }
    return MutationEncoder.finishPayload(writer, splitOffset);
  }
}
