package dev.tiller.verifier.verification;

import dev.tiller.verifier.workload.TrafficModel;

/**
 * Something that one operation writes and exactly one other must read: a message, or one version of
 * a key's state. Each component is below 2^60.
 *
 * @param address the kind, stage, queue and key
 * @param number the message ID or the state version
 * @param checksum of the payload or the state
 */
public record Item(long address, long number, long checksum) {
  private static final int QUEUE_SHIFT = 32;
  private static final int STAGE_SHIFT = 54;
  private static final long STATE_FLAG = 1L << 59;

  /** Returns the address of the messages of a key. All three indexes start at 0. */
  public static long encodeAddress(int stage, int queue, int key) {
    return (long) stage << STAGE_SHIFT | (long) queue << QUEUE_SHIFT | Integer.toUnsignedLong(key);
  }

  public static int decodeStage(long address) {
    return (int) ((address & (STATE_FLAG - 1)) >>> STAGE_SHIFT);
  }

  public static int decodeQueue(long address) {
    return (int) ((address & ((1L << STAGE_SHIFT) - 1)) >>> QUEUE_SHIFT);
  }

  public static int decodeKey(long address) {
    return (int) address;
  }

  public static Item ofMessage(long address, long messageId, byte[] payload, int payloadLength) {
    return new Item(address, messageId, Hashing.computeChecksum(payload, payloadLength));
  }

  public static Item ofState(long address, byte[] state) {
    return new Item(
        address | STATE_FLAG,
        Integer.toUnsignedLong(KeyState.decodeVersion(state)),
        Hashing.computeChecksum(state, state.length));
  }

  boolean representsState() {
    return (address & STATE_FLAG) != 0;
  }

  public String formatDescription() {
    int key = decodeKey(address);
    return "%s %d (stage %d, queue %d, %s, checksum %08x)"
        .formatted(
            representsState() ? "state version" : "message",
            number,
            decodeStage(address),
            decodeQueue(address),
            key == TrafficModel.UNKEYED ? "no key" : "key " + key,
            checksum);
  }
}
