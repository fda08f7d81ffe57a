package dev.tiller.verifier.verification;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;

/** Hash functions on which all parts of a run must agree. */
public final class Hashing {
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Hashing() {}

  public static long hashPair(long first, long second) {
    return HashCommon.murmurHash3((HashCommon.murmurHash3(first) + 1) * ODD_MULTIPLIER + second);
  }

  /** Returns the unsigned CRC32C of the first {@code length} bytes. */
  public static long computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
