package dev.tiller.shard.mutation;

import dev.tiller.transport.buffer.MalformedBufferException;

/** What a mutation does to its row. */
public enum MutationType {
  /** Writes a row that is known to be absent. */
  INSERT(1),
  /** Writes a row that may exist. */
  PUT(2),
  /** Deletes a row that may exist. */
  DELETE(3);

  /** In order of their codes. */
  private static final MutationType[] TYPES = values();

  private final byte code;

  MutationType(int code) {
    this.code = (byte) code;
  }

  public byte getCode() {
    return code;
  }

  static MutationType fromCode(int code) {
    if (code < 1 || code > TYPES.length) {
      throw new MalformedBufferException("unknown mutation type " + code);
    }
    return TYPES[code - 1];
  }
}
