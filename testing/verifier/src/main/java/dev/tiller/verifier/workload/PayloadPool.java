package dev.tiller.verifier.workload;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Creates payloads by copying from a pool of random bytes, which is much larger than the window of
 * a block compressor. Immutable.
 */
public final class PayloadPool {
  private static final int OFFSET_RANGE = 8 << 20;

  private final byte[] pool;
  private final int minBytes;
  private final int maxBytes;

  /** Payloads are at least {@code headerBytes} long, even if the workload's sizes are smaller. */
  public PayloadPool(Workload workload, int headerBytes) {
    minBytes = Math.max(headerBytes, workload.payloadBytes().min());
    maxBytes = Math.max(headerBytes, workload.payloadBytes().max());
    pool = new byte[OFFSET_RANGE + maxBytes];
    new SplittableRandom(workload.seed()).nextBytes(pool);
  }

  public byte[] createPayload(RandomGenerator random) {
    int offset = random.nextInt(OFFSET_RANGE);
    return Arrays.copyOfRange(pool, offset, offset + random.nextInt(minBytes, maxBytes + 1));
  }
}
