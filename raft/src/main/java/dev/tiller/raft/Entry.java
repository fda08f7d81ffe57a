package dev.tiller.raft;

import dev.tiller.transport.buffer.SharedBuffer;

/**
 * One log entry. Whoever keeps an entry that it was passed must retain its payload.
 *
 * @param previousTerm the term of the entry at {@code index - 1}, with which recovery detects
 *     truncations and installed snapshots without any other record in the WAL
 * @param payload empty unless the kind is {@code PAYLOAD}
 * @param membership the default instance unless the kind is {@code MEMBERSHIP}
 */
public record Entry(
    long index,
    long term,
    long previousTerm,
    Kind kind,
    SharedBuffer payload,
    Membership membership) {
  private static final int TYPICAL_HEADER_BYTES = 12;

  /** What an entry holds. Only the core appends no-ops and memberships. */
  public enum Kind {
    NO_OP,
    PAYLOAD,
    MEMBERSHIP
  }

  /** Creates a no-op. */
  public Entry(long index, long term, long previousTerm) {
    this(
        index, term, previousTerm, Kind.NO_OP, SharedBuffer.EMPTY, Membership.getDefaultInstance());
  }

  public Entry withPayload(SharedBuffer newPayload) {
    return new Entry(
        index, term, previousTerm, Kind.PAYLOAD, newPayload, Membership.getDefaultInstance());
  }

  public Entry withMembership(Membership newMembership) {
    return new Entry(index, term, previousTerm, Kind.MEMBERSHIP, SharedBuffer.EMPTY, newMembership);
  }

  public boolean hasPayload() {
    return kind == Kind.PAYLOAD;
  }

  public boolean hasMembership() {
    return kind == Kind.MEMBERSHIP;
  }

  /** Returns the size that counts against byte limits. */
  public int getSizeBytes() {
    return TYPICAL_HEADER_BYTES + payload.getLength();
  }
}
