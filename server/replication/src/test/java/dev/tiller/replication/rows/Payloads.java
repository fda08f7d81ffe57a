package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RecentBatches;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.mutation.Split;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;

/** Encodes mutations for tests. */
final class Payloads {
  private Payloads() {}

  static long addMutation(RecentBatches batches, MutationType type, RowKey key, ByteString value) {
    BufferWriter writer = batches.beginRow(key.table(), key.routeKey());
    writer.writeBytes(key.suffix());
    if (type != MutationType.DELETE) {
      batches.beginValue();
      writer.writeBytes(value);
    }
    return batches.endRow(type);
  }

  /** Seals the open batch, releases all batches, and returns a copy of the payload on the heap. */
  static SharedBuffer takePayload(RecentBatches batches, Split split) {
    SharedBuffer copy = SharedBuffer.copyOf(batches.sealBatch(split).copyToByteString());
    batches.clear();
    return copy;
  }

  static SharedBuffer encodeKey(RowKey key) {
    return SharedBuffer.wrap(RowKeys.encodeToArray(key));
  }

  static void applyMutations(BufferStack buffers, MutationDecoder decoder) {
    while (decoder.readMutation()) {
      buffers.applyMutation(decoder.getType(), decoder);
      buffers.reportGrowth();
    }
  }
}
