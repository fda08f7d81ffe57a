package dev.tiller.verifier.recording;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A key's state: the ID of the commit that wrote it, followed by bytes derived from that ID. */
final class StateBytes {
  private StateBytes() {}

  static byte[] encodeState(long stateId, int sizeBytes) {
    byte[] state = new byte[Math.max(Long.BYTES, sizeBytes)];
    new SplittableRandom(stateId).nextBytes(state);
    return ByteBuffer.wrap(state).putLong(stateId).array();
  }

  static long decodeStateId(byte @Nullable [] state, int sizeBytes) {
    if (state == null) {
      return RecordedEvent.NO_STATE;
    }
    long stateId = ByteBuffer.wrap(Arrays.copyOf(state, Long.BYTES)).getLong();
    return Arrays.equals(state, encodeState(stateId, sizeBytes))
        ? stateId
        : RecordedEvent.DAMAGED_STATE;
  }
}
