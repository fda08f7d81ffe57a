package dev.tiller.queue.runtime;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the rows of one table, shared by the shards of one loop. The bits of a row are
 * in one word, so an operation costs one cache miss. Deleted rows stay in the filter until it is
 * cleared. Memory is allocated on first use. Owned by that loop.
 */
public final class RowFilter {
  private static final int MAX_WORD_COUNT = 1 << 24;
  private static final int BIT_INDEX_BITS = 6;
  private static final int MAX_PENDING_KEYS = 32;

  private final int wordCount;
  private long[] words = {};

  /** Keys are added in groups, so that the cache misses of their words overlap. */
  private final long[] pendingHashes = new long[MAX_PENDING_KEYS];

  private int pendingCount;
  private long setBitCount;
  private long generation;

  /** Is charged for the words at their first allocation, and then null. */
  private MemoryBudget.@Nullable Account account;

  RowFilter(long capacityBytes, MemoryBudget.@Nullable Account account) {
    this.account = account;
    wordCount = (int) Math.max(1, Math.min(MAX_WORD_COUNT, capacityBytes / Long.BYTES));
  }

  /** Adds {@code filterKey} to the current generation. */
  public void addKey(long filterKey) {
    if (words.length == 0) {
      words = new long[wordCount];
      if (account != null) {
        account.addBytes((long) wordCount * Long.BYTES);
        account = null;
      }
    }
    pendingHashes[pendingCount++] = HashCommon.murmurHash3(filterKey);
    if (pendingCount == MAX_PENDING_KEYS) {
      addPendingKeys();
    }
  }

  private void addPendingKeys() {
    for (int pendingIndex = 0; pendingIndex < pendingCount; pendingIndex++) {
      long hash = pendingHashes[pendingIndex];
      int index = getWordIndex(hash);
      long newBits = getBitMask(hash) & ~words[index];
      words[index] |= newBits;
      setBitCount += Long.bitCount(newBits);
    }
    pendingCount = 0;
  }

  /** Returns false only if {@code filterKey} has not been added in the current generation. */
  public boolean mayContainKey(long filterKey) {
    addPendingKeys();
    long hash = HashCommon.murmurHash3(filterKey);
    return words.length > 0 && (getBitMask(hash) & ~words[getWordIndex(hash)]) == 0;
  }

  /** Returns how often the filter has been cleared. */
  public long getGeneration() {
    return generation;
  }

  /** Starts an empty generation if half of the bits are set, which is 13% false positives. */
  public void clearIfSaturated() {
    addPendingKeys();
    if (setBitCount > (long) wordCount * Long.SIZE / 2) {
      words = new long[0];
      setBitCount = 0;
      generation++;
    }
  }

  private int getWordIndex(long hash) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  /** A shift uses only the lowest six bits of its distance. */
  private static long getBitMask(long hash) {
    int bits = (int) hash;
    return (1L << bits)
        | (1L << (bits >>> BIT_INDEX_BITS))
        | (1L << (bits >>> (2 * BIT_INDEX_BITS)));
  }
}
