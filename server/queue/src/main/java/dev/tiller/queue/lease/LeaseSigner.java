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
 * <pre>routeKey:8 firstToken:8 tokenCount:4 tag:2 keyBytes:2 unkeyed:1 key principalName</pre>
 *
 * <p>The tag is a digest of the issuing leader's ID, and replaces the top bits of the signature. It
 * is 0, and replaces nothing, for a leader that recorded no ID.
 */
final class LeaseSigner {
  /** The result of {@link #verifySignature} for a handle that this shard did not sign. */
  static final int INVALID_TAG = -1;

  private static final int TAG_SHIFT = Long.SIZE - Short.SIZE;
  private static final int TAG_OFFSET = Long.BYTES + Integer.BYTES;
  private static final int KEY_SIZE_OFFSET = TAG_OFFSET + Short.BYTES;
  private static final int FIXED_BYTES = KEY_SIZE_OFFSET + Short.BYTES + 1;

  private final SipHash hashFunction;
  private ByteBuffer input = ByteBuffer.allocate(0);
  private SharedBuffer inputView = SharedBuffer.EMPTY;
  private String lastName = "";
  private byte[] lastNameBytes = {};

  LeaseSigner(ShardRowOrBuilder shardRow) {
    hashFunction = new SipHash(shardRow.getSecretHigh(), shardRow.getSecretLow());
  }

  /** Returns the tag of the leader with {@code issuerId}. */
  static int toTag(long issuerId) {
    return issuerId == 0 ? 0 : Math.max(1, (int) (issuerId >>> TAG_SHIFT));
  }

  /** Returns a signed handle, whose key is a view that is valid until the next call. */
  LeaseView signLease(long routeKey, byte[] key, boolean unkeyed, Lease lease, int tag) {
    prepareInput(key.length, lease.principalName);
    System.arraycopy(key, 0, input.array(), FIXED_BYTES, key.length);
    long signature = computeSignature(routeKey, unkeyed, lease.firstToken, lease.tokenCount, tag);
    return new LeaseView(
        routeKey,
        lease.firstToken,
        lease.tokenCount,
        signature,
        unkeyed,
        inputView.slice(FIXED_BYTES, key.length));
  }

  /** Returns the tag with which {@code handle} was signed, or {@link #INVALID_TAG}. */
  int verifySignature(LeaseView handle, String principalName) {
    int keyBytes = handle.key().getLength();
    prepareInput(keyBytes, principalName);
    handle.key().getBytes(0, input.array(), FIXED_BYTES, keyBytes);
    int tag = (int) (handle.signature() >>> TAG_SHIFT);
    if (hasSignature(handle, tag)) {
      return tag;
    }
    return hasSignature(handle, 0) ? 0 : INVALID_TAG;
  }

  private boolean hasSignature(LeaseView handle, int tag) {
    return handle.signature()
        == computeSignature(
            handle.routeKey(), handle.unkeyed(), handle.firstToken(), handle.tokenCount(), tag);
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
    input.limit(length).putShort(KEY_SIZE_OFFSET, (short) keyBytes);
    System.arraycopy(lastNameBytes, 0, input.array(), FIXED_BYTES + keyBytes, lastNameBytes.length);
  }

  private long computeSignature(
      long routeKey, boolean unkeyed, long firstToken, int tokenCount, int tag) {
    input.putLong(0, firstToken).putInt(Long.BYTES, tokenCount).putShort(TAG_OFFSET, (short) tag);
    input.put(FIXED_BYTES - 1, (byte) (unkeyed ? 1 : 0));
    long hash = hashFunction.computeHash(Long.reverseBytes(routeKey), input.array(), input.limit());
    return tag == 0 ? hash : ((long) tag << TAG_SHIFT) | (hash >>> Short.SIZE);
  }
}
