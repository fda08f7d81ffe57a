package dev.tiller.queue.lease;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.LeaseHandleOrBuilder;
import dev.tiller.queue.rows.ShardRowOrBuilder;
import dev.tiller.shard.Principal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Signs lease handles with the shard's secret, which all parts of a split inherit. */
final class LeaseSigner {
  private static final int FIXED_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES + 1;

  private final HashFunction hashFunction;

  LeaseSigner(ShardRowOrBuilder shardRow) {
    hashFunction = Hashing.sipHash24(shardRow.getSecretHigh(), shardRow.getSecretLow());
  }

  /** Returns the signature of the handle's other fields and the name of its principal. */
  long computeSignature(LeaseHandleOrBuilder handle, Principal principal) {
    byte[] name = principal.getName().getBytes(StandardCharsets.UTF_8);
    ByteString key = handle.getKey();
    ByteBuffer input = ByteBuffer.allocate(FIXED_BYTES + key.size() + name.length);
    input.putLong(handle.getRouteKey()).putLong(handle.getFirstToken());
    input.putInt(handle.getTokenCount()).putInt(key.size());
    input.put((byte) (handle.getUnkeyed() ? 1 : 0));
    key.copyTo(input);
    return hashFunction.hashBytes(input.put(name).array()).asLong();
  }
}
