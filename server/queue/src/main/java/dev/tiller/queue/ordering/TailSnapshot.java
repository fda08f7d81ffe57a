package dev.tiller.queue.ordering;

import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.queue.runtime.ValueViews;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The messages that waited in a partition at one moment. Their rows stay until {@link #close}. */
public final class TailSnapshot {
  /** Receives the messages in order. */
  interface Visitor {
    /** Returns false to end the scan. */
    boolean visitMessage(long position, long fingerprint);
  }

  /** The expected size of a {@link TailIndexCache}. */
  private static final int CACHED_PAGES = 64;

  public final TailPartition partition;
  private final ShardRuntime runtime;
  private final long cursor;
  private final long lastPosition;

  public TailSnapshot(ShardRuntime runtime, TailPartition partition) {
    this.runtime = runtime;
    this.partition = partition;
    cursor = partition.cursor;
    lastPosition = partition.lastPosition;
    partition.pinnedPositions.add(cursor);
  }

  /** Lets the next trim delete the rows. */
  public void close() {
    partition.pinnedPositions.rem(cursor);
  }

  /**
   * Finds the lowest keys from {@code from} on: those of {@code maxCount} route keys, or fewer if
   * their first messages exceed a page.
   *
   * @param callback receives their keys in {@link Tables#KEY}, and the route key below which they
   *     are complete
   */
  public void listKeys(RowKey from, int maxCount, BiConsumer<List<RowKey>, Long> callback) {
    long startKey = Math.max(from.routeKey(), partition.range.start());
    // The first position of each fingerprint, by route key. The last entry is only a bound.
    TreeMap<Long, Map<Long, Long>> positions = new TreeMap<>();
    Visitor visitor =
        (position, fingerprint) -> {
          long routeKey = TailIndex.getRouteKey(partition, fingerprint);
          if (routeKey >= from.routeKey()
              && (positions.size() <= maxCount || routeKey <= positions.lastKey())) {
            positions
                .computeIfAbsent(routeKey, unused -> new HashMap<>())
                .putIfAbsent(fingerprint, position);
            if (positions.size() > maxCount + 1) {
              positions.pollLastEntry();
            }
          }
          return true;
        };
    Runnable readKeys =
        () -> {
          long endKey =
              positions.size() > maxCount
                  ? positions.pollLastEntry().getKey()
                  : partition.range.end();
          LongList firstPositions = new LongArrayList();
          positions.values().forEach(group -> firstPositions.addAll(group.values()));
          KeyCollector collector = new KeyCollector(from, endKey);
          new TailReader(runtime)
              .readRowsAt(
                  partition,
                  firstPositions,
                  collector::addKey,
                  () -> callback.accept(collector.keys, collector.endKey));
        };
    TailIndexCache cache = partition.getIndexCache();
    if (cache == null || !cache.range.contains(startKey)) {
      scanWholeIndex(startKey, visitor, readKeys);
      return;
    }
    scanCache(
        cache,
        (position, fingerprint) ->
            !cache.range.contains(TailIndex.getRouteKey(partition, fingerprint))
                || visitor.visitMessage(position, fingerprint),
        () -> {
          if (positions.size() > maxCount || cache.range.end() == partition.range.end()) {
            readKeys.run();
          } else {
            positions.clear();
            scanWholeIndex(startKey, visitor, readKeys);
          }
        });
  }

  /**
   * Does {@link #scanKeys} for at least the route keys from {@code firstKey} to {@code lastKey}. It
   * must be called in the task that created the snapshot, and ignores the visitor's result.
   */
  void scanRange(long firstKey, long lastKey, Visitor visitor, Runnable onEnd) {
    TailIndexCache cache = partition.getIndexCache();
    if (cache != null && cache.range.contains(firstKey) && cache.range.contains(lastKey)) {
      scanCache(cache, visitor, onEnd);
    } else {
      scanWholeIndex(firstKey, visitor, onEnd);
    }
  }

  /** Visits the messages, and then runs {@code onEnd}, possibly inline. */
  void scanKeys(Visitor visitor, Runnable onEnd) {
    new Scan(cursor, visitor, onEnd).visitNextChunks();
  }

  private void scanWholeIndex(long cacheStartKey, Visitor visitor, Runnable onEnd) {
    int expectedCount = CACHED_PAGES * runtime.sizes.pageRows();
    TailIndexCache cache =
        TailIndexCache.create(partition, cacheStartKey, lastPosition, expectedCount);
    fillCache(cache, cursor, addToCache(cache, visitor), onEnd);
  }

  /** Visits the cached entries, and then every message that has arrived since. */
  private void scanCache(TailIndexCache cache, Visitor visitor, Runnable onEnd) {
    TailIndexCache successor = cache.createSuccessor(lastPosition);
    Visitor cachingVisitor = addToCache(successor, visitor);
    cache.visitEntries(cachingVisitor);
    fillCache(successor, Math.max(cursor, cache.lastPosition), cachingVisitor, onEnd);
  }

  private static Visitor addToCache(TailIndexCache cache, Visitor visitor) {
    return (position, fingerprint) -> {
      cache.addEntry(position, fingerprint);
      visitor.visitMessage(position, fingerprint);
      return true;
    };
  }

  private void fillCache(
      TailIndexCache cache, long afterPosition, Visitor visitor, Runnable onEnd) {
    Runnable keepCache =
        () -> {
          boolean fits = !cache.hasOverflowed() && !runtime.prefetchMemory.isHalfExhausted();
          partition.setIndexCache(fits ? cache : null, runtime.prefetchMemory);
          onEnd.run();
        };
    new Scan(afterPosition, visitor, keepCache).visitNextChunks();
  }

  /** Receives rows in order of their route keys. */
  private final class KeyCollector {
    private final RowKey from;
    private final List<RowKey> keys = new ArrayList<>();
    private long endKey;
    private long byteCount;

    KeyCollector(RowKey from, long endKey) {
      this.from = from;
      this.endKey = endKey;
    }

    boolean addKey(TailRow row) {
      RowKey key = row.getOwnerRowKey();
      if (byteCount >= runtime.sizes.pageBytes()
          && key.routeKey() > keys.get(keys.size() - 1).routeKey()) {
        endKey = key.routeKey();
        return false;
      }
      if (key.compareTo(from) >= 0) {
        keys.add(key);
        byteCount += row.value().getLength();
      }
      return true;
    }
  }

  /** One call of {@link #scanKeys}. */
  private final class Scan {
    private final Visitor visitor;
    private final Runnable onEnd;

    /** The index rows of the last read, by chunk. */
    private final Long2ObjectOpenHashMap<SharedBuffer> chunks = new Long2ObjectOpenHashMap<>();

    private long position;
    private long endPosition = lastPosition + 1;

    /** The index has been read for the chunks below this one. */
    private long endChunk;

    Scan(long afterPosition, Visitor visitor, Runnable onEnd) {
      position = afterPosition + 1;
      this.visitor = visitor;
      this.onEnd = onEnd;
    }

    void visitNextChunks() {
      while (position < endPosition) {
        long openIndex = position - (partition.lastPosition + 1 - partition.openChunk.size());
        long chunk = (position + TailIndex.CHUNK_SIZE - 1) / TailIndex.CHUNK_SIZE;
        int remainingCount = (int) (chunk * TailIndex.CHUNK_SIZE + 1 - position);
        SharedBuffer row = chunks.getOrDefault(chunk, SharedBuffer.EMPTY);
        int offset = row.getLength() - remainingCount * Long.BYTES;
        if (openIndex >= 0) {
          visitMessage(partition.openChunk.getLong((int) openIndex));
        } else if (offset >= 0) {
          visitMessage(row.getLong(offset));
        } else if (chunk >= endChunk) {
          readIndexRows(chunk);
          return;
        } else {
          new TailReader(runtime).readRows(partition, position, -offset / Long.BYTES, this::onRows);
          return;
        }
      }
      onEnd.run();
    }

    private void readIndexRows(long firstChunk) {
      runtime.store.scan(
          RowKey.ofListRow(Tables.TAIL_INDEX, partition.range.start(), firstChunk),
          RowKey.ofListRow(Tables.TAIL_INDEX, partition.range.start(), Long.MAX_VALUE),
          Math.max(1, runtime.sizes.pageRows() / 4),
          runtime.sizes.pageBytes(),
          page -> {
            chunks.clear();
            for (Row row : page.rows()) {
              chunks.put(Tables.getLeadingNumber(row.key()), ValueViews.wrapValue(row.value()));
            }
            endChunk =
                page.nextKey() == null
                    ? Long.MAX_VALUE
                    : chunks.keySet().longStream().max().orElse(firstChunk) + 1;
            visitNextChunks();
          });
    }

    private void onRows(List<TailRow> rows) {
      for (TailRow row : rows) {
        if (position < endPosition) {
          SharedBuffer key = row.getKey();
          visitMessage(
              TailIndex.computeFingerprint(row.getRouteKey(), key.copyToArray(0, key.getLength())));
        }
      }
      // Rows in memory are read inline, which must not recurse.
      runtime.scheduleTask(0, this::visitNextChunks);
    }

    private void visitMessage(long fingerprint) {
      if (!visitor.visitMessage(position++, fingerprint)) {
        endPosition = position;
      }
    }
  }
}
