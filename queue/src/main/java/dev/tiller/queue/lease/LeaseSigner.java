package dev.tiller.queue.lease;

import dev.tiller.queue.rows.ShardRowOrBuilder;
import dev.tiller.queue.runtime.SipHash;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Signs lease handles with the shard's secret, which all parts of a split inherit. The signed bytes
 * are part of the stored format, because a lease outlasts an upgrade. Owned by the shard's loop.
 */
final class LeaseSigner {
  private static final int FIXED_BYTES = Long.BYTES + 2 * Integer.BYTES + 1;

  private final SipHash hashFunction;
  private ByteBuffer input = ByteBuffer.allocate(0);
  private String lastName = "";
  private byte[] lastNameBytes = {};

  LeaseSigner(ShardRowOrBuilder shardRow) {
    hashFunction = new SipHash(shardRow.getSecretHigh(), shardRow.getSecretLow());
  }

  /** Returns the signature of a handle's other fields and the name of its principal. */
  long computeSignature(
      long routeKey,
      byte[] key,
      boolean unkeyed,
      long firstToken,
      int tokenCount,
      String principalName) {
    if (!principalName.equals(lastName)) {
      lastName = principalName;
      lastNameBytes = principalName.getBytes(StandardCharsets.UTF_8);
    }
    int length = FIXED_BYTES + key.length + lastNameBytes.length;
    if (input.capacity() < length) {
      input = ByteBuffer.allocate(length);
    }
    input.clear().putLong(firstToken).putInt(tokenCount).putInt(key.length);
    input.put((byte) (unkeyed ? 1 : 0)).put(key).put(lastNameBytes);
    return hashFunction.computeHash(Long.reverseBytes(routeKey), input.array(), length);
  }
}
