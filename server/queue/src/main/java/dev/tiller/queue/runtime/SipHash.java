package dev.tiller.queue.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The keyed hash function SipHash-2-4. Unlike Guava's implementation, it allocates nothing. */
public final class SipHash {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int ROUNDS_PER_WORD = 2;

  private final long key0;
  private final long key1;

  /** Creates the function with a 128-bit secret key. */
  public SipHash(long key0, long key1) {
    this.key0 = key0;
    this.key1 = key1;
  }

  /**
   * Returns the hash of the little-endian bytes of {@code firstWord}, followed by the first {@code
   * length} of {@code bytes}.
   */
  public long computeHash(long firstWord, byte[] bytes, int length) {
    long v0 = key0 ^ 0x736f6d6570736575L;
    long v1 = key1 ^ 0x646f72616e646f6dL;
    long v2 = key0 ^ 0x6c7967656e657261L;
    long v3 = key1 ^ 0x7465646279746573L;
    int lastIndex = length / Long.BYTES;
    // The four rounds of the finalization equal the compression of two zero words.
    for (int index = -1; index <= lastIndex + 2; index++) {
      long word = index < 0 ? firstWord : 0;
      if (index >= 0 && index <= lastIndex) {
        word = readPaddedWord(bytes, index * Long.BYTES, length);
      } else if (index == lastIndex + 1) {
        v2 ^= 0xff;
      }
      v3 ^= word;
      for (int round = 0; round < ROUNDS_PER_WORD; round++) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= word;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }

  /** The last word has up to seven bytes of input, and the input's length in its highest byte. */
  private static long readPaddedWord(byte[] bytes, int offset, int length) {
    if (length - offset >= Long.BYTES) {
      return (long) WORDS.get(bytes, offset);
    }
    long word = (long) (Long.BYTES + length) << (Long.SIZE - Byte.SIZE);
    if (offset > 0 && offset < length) {
      int overlapBits = Byte.SIZE * (offset + Long.BYTES - length);
      return word | ((long) WORDS.get(bytes, length - Long.BYTES) >>> overlapBits);
    }
    for (int index = offset; index < length; index++) {
      word |= (bytes[index] & 0xffL) << (Byte.SIZE * (index - offset));
    }
    return word;
  }
}
