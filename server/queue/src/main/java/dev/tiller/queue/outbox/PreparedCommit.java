package dev.tiller.queue.outbox;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a commit writes at its source once another shard has stored its outputs.
 *
 * @param outputRouteKey that of the first output
 * @param state the key's new state, or null to keep or delete it
 */
public record PreparedCommit(
    long outputRouteKey,
    long firstToken,
    int messageCount,
    boolean deletesState,
    @Nullable SharedBuffer state) {
  static PreparedCommit readFrom(BufferReader reader) {
    return new PreparedCommit(
        reader.readLong(),
        reader.readVarlong(),
        reader.readVarint(),
        reader.readUnsignedByte() != 0,
        reader.readUnsignedByte() != 0 ? reader.readSlice(reader.getRemainingBytes()) : null);
  }

  /** Writes the end of a row. */
  void writeTo(BufferWriter writer) {
    writer.writeLong(outputRouteKey);
    writer.writeVarlong(firstToken);
    writer.writeVarint(messageCount);
    writer.writeByte(deletesState ? 1 : 0);
    writer.writeByte(state != null ? 1 : 0);
    if (state != null) {
      writer.writeBytes(state);
    }
  }
}
