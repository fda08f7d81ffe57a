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

  private final byte code;

  MutationType(int code) {
    this.code = (byte) code;
  }

  public byte getCode() {
    return code;
  }

  static MutationType fromCode(int code) {
    return switch (code) {
      case 1 -> INSERT;
      case 2 -> PUT;
      case 3 -> DELETE;
      default -> throw new MalformedBufferException("unknown mutation type " + code);
    };
  }
}
