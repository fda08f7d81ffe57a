package dev.tiller.queue.lease;

import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.queue.rows.ShardRowOrBuilder;
import dev.tiller.queue.runtime.SipHash;
import dev.tiller.transport.buffer.SharedBuffer;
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

  boolean hasValidSignature(LeaseView handle, String principalName) {
    return handle.signature()
        == computeSignature(
            handle.routeKey(),
            handle.key(),
            handle.unkeyed(),
            handle.firstToken(),
            handle.tokenCount(),
            principalName);
  }

  /** Returns the signature of a handle's other fields and the name of its principal. */
  long computeSignature(
      long routeKey,
      SharedBuffer key,
      boolean unkeyed,
      long firstToken,
      int tokenCount,
      String principalName) {
    if (!principalName.equals(lastName)) {
      lastName = principalName;
      lastNameBytes = principalName.getBytes(StandardCharsets.UTF_8);
    }
    int length = FIXED_BYTES + key.getLength() + lastNameBytes.length;
    if (input.capacity() < length) {
      input = ByteBuffer.allocate(length);
    }
    input.clear().putLong(firstToken).putInt(tokenCount).putInt(key.getLength());
    input.put((byte) (unkeyed ? 1 : 0));
    key.getBytes(0, input.array(), FIXED_BYTES, key.getLength());
    input.put(FIXED_BYTES + key.getLength(), lastNameBytes);
    return hashFunction.computeHash(Long.reverseBytes(routeKey), input.array(), length);
  }
}
