package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationEncoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Omits the keys and values of insertions that committed deletions cancel. Other replaced writes
 * stay, so a log that ends before those deletions lacks only short-lived rows. Otherwise it could
 * lack every version of a row that is rewritten often, and a forced recovery could not use it.
 *
 * <p>The result can stand in for the entry in any log. Every replica that applies it goes on to
 * apply the deletions, and no service reads rows before it has applied every committed entry. A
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

  /** Returns a payload that the caller must release, or null if nothing can be omitted. */
  @Nullable SharedBuffer compactPayload(
      SharedBuffer payload, long firstPosition, IntPredicate canOmitRows) {
    BitSet omissions = findOmissions(payload, firstPosition, canOmitRows);
    if (omissions.isEmpty()) {
      return null;
    }
    MutationEncoder.beginPayload(writer);
    decoder.reset(payload);
    // The keys and values of consecutive mutations are adjacent, so each run needs one copy.
    int runOffset = 0;
    int runBytes = 0;
    for (int index = 0; decoder.readMutation(); index++) {
      if (omissions.get(index)) {
        continue;
      }
      if (decoder.getKeyOffset() != runOffset + runBytes) {
        writer.writeBytes(payload, runOffset, runBytes);
        runOffset = decoder.getKeyOffset();
        runBytes = 0;
      }
      runBytes += decoder.getKeyLength() + decoder.getValueLength();
    }
    writer.writeBytes(payload, runOffset, runBytes);
    decoder.reset(payload);
    int splitOffset =
        MutationEncoder.writeMarkers(writer, decoder.getCutNumber(), decoder.getRangeChange());
    for (int index = 0; decoder.readMutation(); index++) {
      boolean isOmitted = omissions.get(index);
      MutationEncoder.writeDescriptor(
          writer,
          decoder.getType(),
          isOmitted ? 0 : decoder.getKeyLength(),
          isOmitted ? 0 : decoder.getValueLength(),
          decoder.getDistance());
    }
    return MutationEncoder.finishPayload(writer, splitOffset);
  }

  /** Returns the indexes of the mutations to omit. */
  private BitSet findOmissions(SharedBuffer payload, long firstPosition, IntPredicate canOmitRows) {
    BitSet omissions = new BitSet();
    decoder.reset(payload);
    for (int index = 0; decoder.readMutation(); index++) {
      if (marks.isDeleted(firstPosition + index)
          && decoder.getType() == MutationType.INSERT
          && !decoder.isOmitted()
          && canOmitRows.test(decoder.readTable())) {
        omissions.set(index);
      }
    }
    return omissions;
  }
}
