package dev.tiller.raft;

import dev.tiller.transport.buffer.SharedBuffer;

/**
 * One log entry. Whoever keeps an entry that it was passed must retain its payload.
 *
 * @param previousTerm the term of the entry at {@code index - 1}, with which recovery detects
 *     truncations and installed snapshots without any other record in the WAL
 * @param payload empty unless the kind is {@code PAYLOAD}
 * @param membership the default instance unless the kind is {@code MEMBERSHIP}
 * @param barrier the default instance unless the kind is {@code BARRIER}
 * @param requiredIndex if non-zero, the payload omits writes that the committed entries up to this
 *     index replace, so a log that ends before it is incomplete
 */
public record Entry(
    long index,
    long term,
    long previousTerm,
    Kind kind,
    SharedBuffer payload,
    Membership membership,
    Barrier barrier,
    long requiredIndex) {
  private static final int TYPICAL_HEADER_BYTES = 12;
  private static final Membership NO_MEMBERSHIP = Membership.getDefaultInstance();
  private static final Barrier NO_BARRIER = Barrier.getDefaultInstance();

  /** What an entry holds. Only the core appends other kinds than payloads. */
  public enum Kind {
    NO_OP,
    PAYLOAD,
    MEMBERSHIP,
    BARRIER
  }

  /** Creates a no-op. */
  public Entry(long index, long term, long previousTerm) {
    this(index, term, previousTerm, Kind.NO_OP, SharedBuffer.EMPTY, NO_MEMBERSHIP, NO_BARRIER, 0);
  }

  public Entry withPayload(SharedBuffer newPayload) {
    return withPayload(newPayload, requiredIndex);
  }

  public Entry withPayload(SharedBuffer newPayload, long newRequiredIndex) {
    return new Entry(
        index,
        term,
        previousTerm,
        Kind.PAYLOAD,
        newPayload,
        NO_MEMBERSHIP,
        NO_BARRIER,
        newRequiredIndex);
  }

  public Entry withMembership(Membership newMembership) {
    return new Entry(
        index,
        term,
        previousTerm,
        Kind.MEMBERSHIP,
        SharedBuffer.EMPTY,
        newMembership,
        NO_BARRIER,
        0);
  }

  public Entry withBarrier(Barrier newBarrier) {
    return new Entry(
        index, term, previousTerm, Kind.BARRIER, SharedBuffer.EMPTY, NO_MEMBERSHIP, newBarrier, 0);
  }

  public boolean hasBarrier() {
    return kind == Kind.BARRIER;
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
