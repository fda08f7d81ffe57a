package dev.tiller.verifier.verification;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A key's state after one more commit.
 *
 * <p>The first 8 bytes hold the version, which counts the key's commits, and a hash of the IDs of
 * all committed messages in their order. Up to {@value #MAX_SOURCE_COUNT} entries of 8 bytes
 * follow, most recent first: a source and the sequence of its last committed message. Whichever
 * process handles the next message can therefore check its order. Everything after the first 8
 * bytes is masked with pseudorandom bytes, so that the state is incompressible.
 *
 * @param reordered a later message of the same source was committed before this one
 */
@SuppressWarnings("ArrayRecordComponent") // The array goes to the client without a copy.
public record KeyState(byte[] bytes, int version, boolean reordered) {
  /** The source of a message that has no order relative to others. */
  public static final int NO_SOURCE = 0;

  private static final int MIN_BYTES = 2 * Long.BYTES;
  private static final int MAX_SOURCE_COUNT = 31;

  /** Returns how many sources a state of {@code stateBytes} remembers. */
  public static int computeSourceCapacity(int stateBytes) {
    return Math.min(MAX_SOURCE_COUNT, Math.max(MIN_BYTES, stateBytes) / Long.BYTES - 1);
  }

  /** Computes the successor of {@code previous}. It has {@code stateBytes}, but at least 16. */
  public static KeyState computeNext(
      byte @Nullable [] previous, int stateBytes, long messageId, int source, int sequence) {
    ByteBuffer next = ByteBuffer.allocate(Math.max(MIN_BYTES, stateBytes));
    // A state of another length was never written by this run. The sketch reports it.
    boolean hasPrevious = previous != null && previous.length == next.capacity();
    ByteBuffer old = hasPrevious ? ByteBuffer.wrap(previous) : next;
    long oldHeader = old.getLong(0);
    int version = (int) (oldHeader >>> Integer.SIZE) + 1;
    long header = packInts(version, (int) Hashing.hashPair(oldHeader, messageId));
    next.putLong(header).putLong(packInts(source, sequence));

    boolean reordered = false;
    int entriesEnd = (1 + computeSourceCapacity(stateBytes)) * Long.BYTES;
    for (int offset = Long.BYTES; hasPrevious && offset < entriesEnd; offset += Long.BYTES) {
      long entry = old.getLong(offset) ^ Hashing.hashPair(oldHeader, offset);
      if ((int) (entry >>> Integer.SIZE) == source) {
        // Sequences wrap around. An equal one is a duplicate, which the sketch reports.
        reordered = source != NO_SOURCE && sequence - (int) entry < 0;
      } else if (next.position() < entriesEnd) {
        next.putLong(entry);
      }
    }
    applyMask(next, header);
    return new KeyState(next.array(), version, reordered);
  }

  static int decodeVersion(byte[] state) {
    return state.length < Integer.BYTES ? 0 : ByteBuffer.wrap(state).getInt();
  }

  private static void applyMask(ByteBuffer state, long header) {
    int offset = Long.BYTES;
    for (; offset + Long.BYTES <= state.capacity(); offset += Long.BYTES) {
      state.putLong(offset, state.getLong(offset) ^ Hashing.hashPair(header, offset));
    }
    for (; offset < state.capacity(); offset++) {
      state.put(offset, (byte) Hashing.hashPair(header, offset));
    }
  }

  private static long packInts(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }
}
