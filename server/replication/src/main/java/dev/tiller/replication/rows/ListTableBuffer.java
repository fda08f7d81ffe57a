package dev.tiller.replication.rows;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.tiller.replication.list.ListBuffer;
import dev.tiller.replication.list.ListKeys;
import dev.tiller.replication.list.ListRow;
import dev.tiller.replication.list.ValueReference;
import dev.tiller.shard.mutation.ByteArrays;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.wal.PayloadRange;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.nio.ByteBuffer;

/** One list table's part of a {@link WriteBuffer}. */
final class ListTableBuffer {
  private final Long2ObjectSortedMap<ListBuffer> listsByRouteKey = new Long2ObjectRBTreeMap<>();

  /**
   * Applies the current mutation, and returns the memory that this allocated. A value of at least
   * {@code minReferencedBytes} stays at {@code location}.
   */
  long applyMutation(MutationDecoder mutation, PayloadLocation location, int minReferencedBytes) {
    SharedBuffer payload = mutation.getPayload();
    int keyOffset = mutation.getKeyOffset();
    long routeKey = payload.getLong(keyOffset + 1) ^ Long.MIN_VALUE;
    ListBuffer list = listsByRouteKey.get(routeKey);
    long oldBytes = list == null ? 0 : list.getSizeBytes();
    if (list == null) {
      list = new ListBuffer(payload.slice(keyOffset, ListKeys.PREFIX_BYTES).copyToByteString());
      listsByRouteKey.put(routeKey, list);
    }
    long position = payload.getLong(keyOffset + ListKeys.PREFIX_BYTES);
    if (mutation.getType() == MutationType.DELETE) {
      list.trimRows(LongMath.saturatedAdd(position, 1));
    } else {
      ByteBuffer value = payload.asByteBuffer(mutation.getValueOffset(), mutation.getValueLength());
      if (location.isKnown() && value.remaining() >= minReferencedBytes) {
        PayloadRange range =
            new PayloadRange(
                location.recordPosition(),
                location.offset() + mutation.getValueOffset(),
                value.remaining());
        list.appendRow(
            new ListRow(
                position, null, new ValueReference(range, ValueReference.computeChecksum(value))));
      } else {
        list.appendRow(new ListRow(position, ByteString.copyFrom(value), null));
      }
    }
    return list.getSizeBytes() - oldBytes;
  }

  void addToBatch(CheckpointBatch batch) {
    listsByRouteKey.values().forEach(list -> list.addToBatch(batch));
  }

  /** Returns the list of an encoded key and all later ones, in order. */
  Iterable<ListBuffer> getListsFrom(byte[] key) {
    return listsByRouteKey.tailMap(ByteArrays.getLong(key, 1) ^ Long.MIN_VALUE).values();
  }
}
