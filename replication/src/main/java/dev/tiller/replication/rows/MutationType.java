package dev.tiller.replication.rows;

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

  byte getCode() {
    return code;
  }
}
