package dev.tiller.queue.ordering;

import com.google.common.hash.Hashing;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.transport.buffer.BufferWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/**
 * Writes {@link Tables#TAIL_INDEX}, through which a {@link TailSnapshot} finds the messages of a
 * key without reading bodies. Each chunk of positions has one row with the fingerprints of its
 * keys. If the leader changed within the chunk, the row has only the last ones.
 */
final class TailIndex {
  /** Chunk {@code n} ends at position {@code n * CHUNK_SIZE}. Part of the stored format. */
  static final int CHUNK_SIZE = 256;

  private final ShardRuntime runtime;

  TailIndex(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns the hash within {@code routeKey} above a second hash. Part of the stored format. */
  static long computeFingerprint(long routeKey, byte[] key) {
    int keyHash = Hashing.farmHashFingerprint64().hashBytes(key).asInt();
    return routeKey << Integer.SIZE | Integer.toUnsignedLong(keyHash);
  }

  /** Returns the route key of a fingerprint in {@code partition}. */
  static long getRouteKey(TailPartition partition, long fingerprint) {
    int queueId = RouteKeys.getQueueId(partition.range.start());
    return RouteKeys.ofHash(queueId, (int) (fingerprint >>> Integer.SIZE));
  }

  /** Records the key of the message that has just been appended. */
  void addKey(TailPartition partition, long routeKey, byte[] key) {
    LongArrayList chunk = partition.openChunk;
    chunk.add(computeFingerprint(routeKey, key));
    if (partition.lastPosition % CHUNK_SIZE == 0) {
      BufferWriter writer = beginRow(partition, partition.lastPosition);
      runtime.store.beginValue();
      chunk.forEach((LongConsumer) writer::writeLong);
      runtime.store.endInsert();
      chunk.clear();
    }
  }

  /** Deletes the chunks that end up to {@code position}, the next trim position. */
  void trimIndex(TailPartition partition, long position) {
    if (position / CHUNK_SIZE > partition.trimPosition / CHUNK_SIZE) {
      beginRow(partition, position);
      runtime.store.endDelete();
    }
  }

  private BufferWriter beginRow(TailPartition partition, long position) {
    BufferWriter writer = runtime.store.beginRow(Tables.TAIL_INDEX, partition.range.start());
    writer.writeLong(position / CHUNK_SIZE);
    return writer;
  }
}
