package dev.tiller.replication.list;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.List;
import java.util.Set;

/**
 * The next chunks of recently read lists. A list is read in short consecutive pages, and a seek in
 * the store costs more than such a page. Each write must be followed by {@link #invalidateLists} or
 * by a new cache. Thread-safe.
 */
final class ChunkCache {
  private static final long MAX_BYTES = 16 << 20;
  private static final int READ_AHEAD_BYTES = 8 << 10;
  private static final int READ_AHEAD_CHUNK_COUNT = 8;

  /** About the heap memory of an entry or a chunk, without values. */
  private static final int OVERHEAD_BYTES = 200;

  /** Not a record, because {@link #scan} replaces an entry by its identity. */
  private static final class Entry {
    final ByteString startKey;
    final ScanResult page;

    Entry(ByteString startKey, ScanResult page) {
      this.startKey = startKey;
      this.page = page;
    }

    int getSizeBytes() {
      return OVERHEAD_BYTES
          + page.rows().stream().mapToInt(chunk -> OVERHEAD_BYTES + chunk.value().size()).sum();
    }
  }

  private final CheckpointReader store;
  private final Cache<ByteString, Entry> entriesByPrefix =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_BYTES)
          .weigher((ByteString prefix, Entry entry) -> entry.getSizeBytes())
          .build();

  ChunkCache(CheckpointReader store) {
    this.store = store;
  }

  /** Scans like the store, but a range that reaches the end of one list ignores the limits. */
  ScanResult scan(
      ByteString startKey, ByteString endKey, int maxRows, long maxBytes, Runnable onProgress) {
    if (!ListKeys.isListKey(startKey) || !endKey.equals(ListKeys.getChunkEndKey(startKey))) {
      return store.scan(startKey, endKey, maxRows, maxBytes, onProgress);
    }
    ByteString prefix = ListKeys.getPrefix(startKey);
    Entry entry = entriesByPrefix.getIfPresent(prefix);
    if (entry != null && ListKeys.ORDER.compare(entry.startKey, startKey) <= 0) {
      List<KeyValue> chunks =
          entry.page.rows().stream()
              .dropWhile(chunk -> ListKeys.ORDER.compare(chunk.key(), startKey) < 0)
              .toList();
      if (!chunks.isEmpty() || !entry.page.limitReached()) {
        return new ScanResult(chunks, entry.page.limitReached());
      }
    }
    // It answers no scan. An invalidation removes it, so a page from before a write is not kept.
    Entry placeholder = new Entry(startKey, new ScanResult(List.of(), true));
    entriesByPrefix.put(prefix, placeholder);
    ScanResult page =
        store.scan(startKey, endKey, READ_AHEAD_CHUNK_COUNT, READ_AHEAD_BYTES, onProgress);
    entriesByPrefix.asMap().replace(prefix, placeholder, new Entry(startKey, page));
    return page;
  }

  void invalidateLists(Set<ByteString> prefixes) {
    entriesByPrefix.invalidateAll(prefixes);
  }
}
