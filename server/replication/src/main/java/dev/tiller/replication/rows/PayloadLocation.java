package dev.tiller.replication.rows;

/** The WAL record that holds an entry's payload, and the payload's offset in that record. */
public record PayloadLocation(long recordPosition, int offset) {
  public static final int UNKNOWN_OFFSET = -1;
  public static final PayloadLocation UNKNOWN = new PayloadLocation(0, UNKNOWN_OFFSET);

  boolean isKnown() {
    return offset != UNKNOWN_OFFSET;
  }
}
