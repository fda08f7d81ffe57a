package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationEncoder;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Omits the keys and values of the writes that committed mutations replace.
 *
 * <p>The result can stand in for the entry in any log. Every replica that applies it goes on to
 * apply the replacements, and no service reads rows before it has applied every committed entry. A
 * deletion keeps its key, which prevents this failure:
 *
 * <ol>
 *   <li>A replica has the insertion in full, or in a snapshot, but not yet the deletion's entry.
 *   <li>The replica with the compacted log becomes the leader and sends it that entry.
 *   <li>The row is never deleted there.
 * </ol>
 */
final class PayloadCompactor {
  private final MutationMarks marks;
  private final MutationDecoder decoder;
  private final BufferWriter writer = new BufferWriter();

  PayloadCompactor(MutationMarks marks, MutationDecoder decoder) {
    this.decoder = decoder;
    this.marks = marks;
  }

  /** Returns a payload that the caller must release, or null if no write is replaced. */
  @Nullable SharedBuffer compactPayload(
      SharedBuffer payload, long firstPosition, long endPosition) {
    if (!hasReplacedWrite(firstPosition, endPosition)) {
      return null;
    }
    MutationEncoder.beginPayload(writer);
    decoder.reset(payload);
    for (long position = firstPosition; decoder.readMutation(); position++) {
      if (!marks.isReplaced(position)) {
        writer.writeBytes(
            payload, decoder.getKeyOffset(), decoder.getKeyLength() + decoder.getValueLength());
      }
    }
    int splitOffset = MutationEncoder.writeSplit(writer, decoder.reset(payload).getSplit());
    for (long position = firstPosition; decoder.readMutation(); position++) {
      boolean isOmitted = marks.isReplaced(position);
      MutationEncoder.writeDescriptor(
          writer,
          decoder.getType(),
          isOmitted ? 0 : decoder.getKeyLength(),
          isOmitted ? 0 : decoder.getValueLength(),
          decoder.getDistance());
    }
    return MutationEncoder.finishPayload(writer, splitOffset);
  }

  private boolean hasReplacedWrite(long firstPosition, long endPosition) {
    for (long position = firstPosition; position < endPosition; position++) {
      if (marks.isReplaced(position)) {
        return true;
      }
    }
    return false;
  }
}
