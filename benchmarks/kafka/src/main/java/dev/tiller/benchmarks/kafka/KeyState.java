package dev.tiller.benchmarks.kafka;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * The 64-byte state of a key: message count (8), checksum of send IDs (8), last sendId + 1 per
 * producer (12 x 4).
 */
final class KeyState {
  static final int MAX_PRODUCER_COUNT = 12;
  private static final int STATE_BYTES = 64;
  private static final int CHECKSUM_OFFSET = 8;
  private static final int SEND_IDS_OFFSET = 16;

  private KeyState() {}

  static byte[] copyState(byte[] state) {
    return state == null ? new byte[STATE_BYTES] : state.clone();
  }

  /** Adds {@code sendId} to the count and to the order-independent checksum. */
  static void applySend(byte[] state, int sendId) {
    ByteBuffer buffer = ByteBuffer.wrap(state);
    buffer.putLong(0, buffer.getLong(0) + 1);
    buffer.putLong(
        CHECKSUM_OFFSET, buffer.getLong(CHECKSUM_OFFSET) + new SplittableRandom(sendId).nextLong());
  }

  /**
   * Stores {@code sendId} as the producer's last send. Returns false if it does not follow the
   * previous one.
   */
  static boolean advanceSequence(byte[] state, int producerIndex, int sendId) {
    ByteBuffer buffer = ByteBuffer.wrap(state);
    int offset = SEND_IDS_OFFSET + Integer.BYTES * producerIndex;
    boolean isOrdered = sendId >= buffer.getInt(offset);
    buffer.putInt(offset, sendId + 1);
    return isOrdered;
  }
}
