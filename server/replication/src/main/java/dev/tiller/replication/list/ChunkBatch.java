package dev.tiller.replication.list;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import dev.tiller.storage.wal.PayloadRange;
import dev.tiller.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Translates operations on the rows of lists into operations on chunks and their summaries. It
 * reads the store as it is before the batch. Methods block. Not thread-safe.
 */
final class ChunkBatch {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkBatch.class);

  /** A range deletion slows all reads until it is compacted, so only a long trim uses one. */
  private static final int MAX_POINT_DELETIONS = 4096;

  private final CheckpointReader store;
  private final WriteAheadLog wal;
  private final ValueReader valueReader;
  private final CheckpointBatch output;
  private final Set<ByteString> changedPrefixes = new HashSet<>();

  /** The rows that were put last, which may be followed by more of their list. */
  private @Nullable ListBuffer openList;

  ChunkBatch(
      CheckpointReader store, WriteAheadLog wal, ValueReader valueReader, CheckpointBatch output) {
    this.store = store;
    this.wal = wal;
    this.valueReader = valueReader;
    this.output = output;
  }

  void addOperation(CheckpointBatch.Operation operation) {
    if (operation instanceof CheckpointBatch.Put put) {
      if (ListKeys.isListKey(put.key())) {
        putRow(
            ListKeys.getPrefix(put.key()),
            new ListRow(ListKeys.getPosition(put.key()), put.value(), null));
      } else {
        putNewChunk(
            ListKeys.getPrefix(ListKeys.toChunkKey(put.key())),
            ListChunk.decode(new KeyValue(put.key(), put.value())));
      }
      return;
    }
    finishList();
    if (operation instanceof CheckpointBatch.DeleteRange range) {
      deleteRange(range.startKey(), range.endKey());
    } else {
      trimList(((CheckpointBatch.Delete) operation).key());
    }
  }

  void putRow(ByteString prefix, ListRow row) {
    if (openList == null || !openList.getPrefix().equals(prefix)) {
      finishList();
      openList = new ListBuffer(prefix);
    }
    openList.appendRow(row);
  }

  /** Must follow the last {@link #putRow} or {@link #addOperation}. */
  void finishList() {
    if (openList != null) {
      for (ListChunk chunk : openList.getChunks()) {
        putChunk(openList.getPrefix(), chunk);
      }
      openList = null;
    }
  }

  /** Returns the lists that the batch changes, apart from those of range deletions. */
  Set<ByteString> getChangedPrefixes() {
    return changedPrefixes;
  }

  /**
   * Copies the values whose records are not durable, because a crash could keep the chunk and lose
   * them. Waiting for the WAL could deadlock: on a full disk, the WAL waits for this checkpoint.
   */
  private void putNewChunk(ByteString prefix, ListChunk chunk) {
    long durablePosition = wal.getDurablePosition();
    Predicate<ListRow> isUnflushed =
        row ->
            row.reference() != null && row.reference().range().recordPosition() >= durablePosition;
    List<ListRow> rows = chunk.listRows();
    List<ListRow> unflushedRows = rows.stream().filter(isUnflushed).toList();
    if (unflushedRows.isEmpty()) {
      putChunk(prefix, chunk);
      return;
    }
    Iterator<@Nullable ByteString> values =
        valueReader.readValues(unflushedRows, () -> {}).iterator();
    for (ListRow row : rows) {
      putRow(
          prefix,
          isUnflushed.test(row)
              ? new ListRow(row.position(), requireNonNull(values.next()), null)
              : row);
    }
  }

  private void putChunk(ByteString prefix, ListChunk chunk) {
    changedPrefixes.add(prefix);
    List<PayloadRange> ranges = new ArrayList<>();
    for (ListRow row : chunk.listRows()) {
      if (row.reference() != null) {
        ranges.add(row.reference().range());
      }
    }
    ByteString key = ListKeys.createKey(prefix, chunk.getEndPosition() - 1);
    output.putWeighted(key, chunk.encode(), chunk.getValueBytes());
    output.put(
        ListKeys.toSummaryKey(key), ChunkSummary.encode(wal.getReferences().addReferences(ranges)));
  }

  private void trimList(ByteString lastKey) {
    ByteString prefix = ListKeys.getPrefix(lastKey);
    changedPrefixes.add(prefix);
    ByteString endKey =
        ListKeys.createKey(prefix, LongMath.saturatedAdd(ListKeys.getPosition(lastKey), 1));
    ScanResult summaries =
        tryScan(ListKeys.toSummaryKey(prefix), ListKeys.toSummaryKey(endKey), MAX_POINT_DELETIONS);
    if (summaries == null || summaries.limitReached()) {
      deleteRange(prefix, endKey);
      return;
    }
    for (KeyValue summary : summaries.rows()) {
      output.delete(ListKeys.toChunkKey(summary.key()));
      output.delete(summary.key());
    }
    shortenChunkAt(endKey);
  }

  private void deleteRange(ByteString startKey, ByteString endKey) {
    output.deleteRange(startKey, endKey);
    output.deleteRange(ListKeys.toSummaryKey(startKey), ListKeys.toSummaryKey(endKey));
    ListChunk first = findDividedChunk(startKey);
    if (first != null) {
      ByteString prefix = ListKeys.getPrefix(startKey);
      long endPosition = ListKeys.findFirstPosition(prefix, startKey);
      first.listRows(0, endPosition, Integer.MAX_VALUE).forEach(row -> putRow(prefix, row));
      finishList();
    }
    shortenChunkAt(endKey);
  }

  private void shortenChunkAt(ByteString bound) {
    ListChunk chunk = findDividedChunk(bound);
    if (chunk != null) {
      ByteString prefix = ListKeys.getPrefix(bound);
      chunk.removeBefore(ListKeys.findFirstPosition(prefix, bound));
      putChunk(prefix, chunk);
    }
  }

  /** Returns the readable chunk that has rows on both sides of {@code bound}, or null. */
  private @Nullable ListChunk findDividedChunk(ByteString bound) {
    ByteString endKey = ListKeys.getChunkEndKey(bound);
    ScanResult page = ListKeys.ORDER.compare(bound, endKey) < 0 ? tryScan(bound, endKey, 1) : null;
    if (page == null || page.rows().isEmpty()) {
      return null;
    }
    ListChunk chunk = ListChunk.decode(page.rows().get(0));
    long position = ListKeys.findFirstPosition(ListKeys.getPrefix(bound), bound);
    return chunk.getFirstPosition() < position ? chunk : null;
  }

  /** A damaged store must take writes until it is replaced. */
  private @Nullable ScanResult tryScan(ByteString startKey, ByteString endKey, int maxRows) {
    try {
      return store.scan(startKey, endKey, maxRows, Long.MAX_VALUE);
    } catch (CorruptionException damage) {
      LOG.debug("A deletion from a list found damage", damage);
      return null;
    }
  }
}
