package dev.tiller.replication.list;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.wal.SegmentReferences.Usage;
import it.unimi.dsi.fastutil.longs.Long2IntArrayMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The small row that accompanies each chunk, so that trims and sweeps read no chunks.
 *
 * <pre>
 * summary = (segmentStartPosition:8 referencedBytes:4)*
 * </pre>
 *
 * @param bytesBySegment by the start position of each WAL segment that the chunk refers to
 */
public record ChunkSummary(ByteString chunkKey, Long2IntMap bytesBySegment) {
  private static final int SEGMENT_BYTES = Long.BYTES + Integer.BYTES;

  static ByteString encode(List<Usage> usages) {
    ByteBuffer buffer = ByteBuffer.allocate(usages.size() * SEGMENT_BYTES);
    for (Usage usage : usages) {
      buffer.putLong(usage.segment().startPosition()).putInt(Math.toIntExact(usage.liveBytes()));
    }
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  static ChunkSummary decode(KeyValue stored) {
    ByteBuffer buffer = stored.value().asReadOnlyByteBuffer();
    Long2IntMap bytesBySegment = new Long2IntArrayMap(buffer.remaining() / SEGMENT_BYTES);
    while (buffer.hasRemaining()) {
      bytesBySegment.put(buffer.getLong(), buffer.getInt());
    }
    return new ChunkSummary(ListKeys.toChunkKey(stored.key()), bytesBySegment);
  }
}
