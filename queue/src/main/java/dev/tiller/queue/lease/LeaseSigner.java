package dev.tiller.queue.lease;

import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.rows.ShardRowOrBuilder;
import dev.tiller.queue.runtime.SipHash;
import dev.tiller.transport.buffer.SharedBuffer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Signs lease handles with the shard's secret, which all parts of a split inherit. The signed bytes
 * are part of the stored format, because a lease outlasts an upgrade. Owned by the shard's loop.
 *
 * <pre>routeKey:8 firstToken:8 tokenCount:4 keyBytes:4 unkeyed:1 key principalName</pre>
 */
final class LeaseSigner {
  private static final int KEY_SIZE_OFFSET = Long.BYTES + Integer.BYTES;
  private static final int FIXED_BYTES = KEY_SIZE_OFFSET + Integer.BYTES + 1;

  private final SipHash hashFunction;
  private ByteBuffer input = ByteBuffer.allocate(0);
  private SharedBuffer inputView = SharedBuffer.EMPTY;
  private String lastName = "";
  private byte[] lastNameBytes = {};

  LeaseSigner(ShardRowOrBuilder shardRow) {
    hashFunction = new SipHash(shardRow.getSecretHigh(), shardRow.getSecretLow());
  }

  /** Returns a signed handle, whose key is a view that is valid until the next call. */
  LeaseView signLease(long routeKey, byte[] key, boolean unkeyed, Lease lease) {
    prepareInput(key.length, lease.principalName);
    System.arraycopy(key, 0, input.array(), FIXED_BYTES, key.length);
    long signature = computeSignature(routeKey, unkeyed, lease.firstToken, lease.tokenCount);
    return new LeaseView(
        routeKey,
        lease.firstToken,
        lease.tokenCount,
        signature,
        unkeyed,
        inputView.slice(FIXED_BYTES, key.length));
  }

  boolean hasValidSignature(LeaseView handle, String principalName) {
    int keyBytes = handle.key().getLength();
    prepareInput(keyBytes, principalName);
    handle.key().getBytes(0, input.array(), FIXED_BYTES, keyBytes);
    return handle.signature()
        == computeSignature(
            handle.routeKey(), handle.unkeyed(), handle.firstToken(), handle.tokenCount());
  }

  /** Writes the key's size and the name, and limits the input to its length. */
  private void prepareInput(int keyBytes, String principalName) {
    if (!principalName.equals(lastName)) {
      lastName = principalName;
      lastNameBytes = principalName.getBytes(StandardCharsets.UTF_8);
    }
    int length = FIXED_BYTES + keyBytes + lastNameBytes.length;
    if (input.capacity() < length) {
      input = ByteBuffer.allocate(length);
      inputView = SharedBuffer.wrap(input.array());
    }
    input.limit(length).putInt(KEY_SIZE_OFFSET, keyBytes);
    System.arraycopy(lastNameBytes, 0, input.array(), FIXED_BYTES + keyBytes, lastNameBytes.length);
  }

  private long computeSignature(long routeKey, boolean unkeyed, long firstToken, int tokenCount) {
    input.putLong(0, firstToken).putInt(Long.BYTES, tokenCount);
    input.put(FIXED_BYTES - 1, (byte) (unkeyed ? 1 : 0));
    return hashFunction.computeHash(Long.reverseBytes(routeKey), input.array(), input.limit());
  }
}
