package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;

/**
 * The source's leader that assigned the positions of a transfer. A source that is restored from a
 * copy assigns positions again, but under another random ID.
 *
 * @param firstPosition the first position that this leader assigned, for any destination
 * @param successorId the issuer of a watermark that the source knows as a later leader, or else
 *     {@code id}
 */
public record PositionIssuer(long id, long firstPosition, long successorId) {
  /** Stands for the leaders that recorded no ID. */
  public static final PositionIssuer UNKNOWN = new PositionIssuer(0, 0, 0);

  static final int SIZE_BYTES = 4 * Long.BYTES;

  static PositionIssuer readFrom(BufferReader reader) {
    long id = reader.readLong();
    long firstPosition = reader.readLong();
    reader.readLong();
    return new PositionIssuer(id, firstPosition, reader.readLong());
  }

  void writeTo(BufferWriter writer) {
    writer.writeLong(id);
    writer.writeLong(firstPosition);
    // Protocol 3 lowers a watermark whose issuer is named here, unless that is id.
    writer.writeLong(id);
    writer.writeLong(successorId);
  }
}
