package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.shard.RowKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects mutations and encodes them as the payload of one log entry. Not thread-safe.
 *
 * <pre>
 * payload  = (PLAIN_ENTRY | split) mutation*
 * split    = SPLIT_ENTRY firstChildShardId:4 keyCount:1 splitKey:8*
 *          | FORMAT_1_SPLIT_ENTRY childShardId:4 splitKey:8
 * mutation = type:1 keyLength:2 key valueLength:varint value
 * </pre>
 */
public final class MutationEncoder {
  static final byte PLAIN_ENTRY = 1;
  static final byte FORMAT_1_SPLIT_ENTRY = 2;
  static final byte SPLIT_ENTRY = 3;
  static final int MUTATION_HEADER_BYTES = 1 + Short.BYTES;
  private static final int SPLIT_HEADER_BYTES = 1 + Integer.BYTES + 1;

  private record Mutation(MutationType type, RowKey key, ByteString value) {}

  private final List<Mutation> mutations = new ArrayList<>();
  private int sizeBytes;

  /** Adds a mutation. The value of a deletion is empty. */
  public void addMutation(MutationType type, RowKey key, ByteString value) {
    int keyBytes = RowKeys.getEncodedBytes(key);
    if (!RowKeys.isTable(key.table()) || keyBytes > RowKeys.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "invalid row key: table " + key.table() + ", " + keyBytes + " bytes");
    }
    mutations.add(new Mutation(type, key, value));
    sizeBytes += MUTATION_HEADER_BYTES + keyBytes + CodedOutputStream.computeBytesSizeNoTag(value);
  }

  /** Returns the encoded size of the collected mutations. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the payload and starts an empty one. */
  public ByteString finishPayload(@Nullable Split split) {
    int offset = split == null ? 1 : SPLIT_HEADER_BYTES + Long.BYTES * split.splitKeys().size();
    byte[] payload = new byte[offset + sizeBytes];
    if (split == null) {
      payload[0] = PLAIN_ENTRY;
    } else {
      ByteBuffer header = ByteBuffer.wrap(payload).put(SPLIT_ENTRY);
      header.putInt(split.firstChildShardId()).put((byte) split.splitKeys().size());
      split.splitKeys().forEach(header::putLong);
    }
    for (Mutation mutation : mutations) {
      offset = writeMutation(mutation, payload, offset);
    }
    mutations.clear();
    sizeBytes = 0;
    return UnsafeByteOperations.unsafeWrap(payload);
  }

  private static int writeMutation(Mutation mutation, byte[] payload, int startOffset) {
    int keyBytes = RowKeys.getEncodedBytes(mutation.key());
    payload[startOffset] = mutation.type().getCode();
    ByteArrays.putUnsignedShort(payload, startOffset + 1, keyBytes);
    RowKeys.writeKey(mutation.key(), payload, startOffset + MUTATION_HEADER_BYTES);
    int offset = startOffset + MUTATION_HEADER_BYTES + keyBytes;
    int remainingBits = mutation.value().size();
    while (remainingBits >= 0x80) {
      payload[offset++] = (byte) (remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    payload[offset++] = (byte) remainingBits;
    mutation.value().copyTo(payload, offset);
    return offset + mutation.value().size();
  }
}
