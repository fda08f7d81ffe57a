package dev.tiller.queue.ordering;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.rows.TailPartitionRow;
import dev.tiller.queue.runtime.MemoryBudget;
import dev.tiller.shard.KeyRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a tail that has one range of route keys: a list of {@code Tables.TAIL} under the
 * start of that range. The rows above the cursor wait. A row at or below it has been admitted, and
 * is garbage unless its key's row refers to it.
 */
public final class TailPartition {
  /** A row that has been read ahead, and its acquired key. */
  record PrefetchedRow(TailRow row, StoredMessage message, KeyEntry entry) {
    int getHeapBytes() {
      return row.value().getLength() + entry.getBaseBytes();
    }
  }

  private static final int MAX_INDEX_CACHE_AGE_TICKS = 4;

  public final KeyRange range;

  /** The rows from the cursor's successor on that are in memory. */
  final ArrayDeque<PrefetchedRow> prefetchedRows = new ArrayDeque<>(0);

  /** The key fingerprints of the last messages of the index chunk that is not yet full. */
  final LongArrayList openChunk = new LongArrayList(0);

  /** Each running reader keeps the rows above one of these positions. */
  final LongArrayList pinnedPositions = new LongArrayList(0);

  /** The rows up to this position have been deleted. */
  long trimPosition;

  long cursor;
  long lastPosition;

  /** A lower bound on the wall clock time at which the first waiting message was stored. */
  long headStoredAtMs;

  /** A lower bound on that message's arrival number. */
  long headNumber;

  /** Both bounds are that message's own values. */
  boolean headKnown;

  /** A message has a timer or a body row, so it must be read before it is discarded. */
  boolean hasAttachedRows;

  /** A read of waiting rows is running or waits for its turn. */
  boolean prefetching;

  /** The referenced rows up to this position are due to be copied to message rows. */
  long stragglerPosition;

  long nextStragglerPosition;

  /** Counts as prefetched memory, until a tick finds that it has not been replaced recently. */
  private @Nullable TailIndexCache indexCache;

  private int indexCacheAgeTicks;

  /**
   * The admitted rows that may be referenced, from the successor of {@link #trimPosition}. A new
   * leader assumes that all are.
   */
  private BitSet references = new BitSet(0);

  private int referenceCount;

  /** Restores a partition of the queue with {@code queueId}. */
  TailPartition(int queueId, TailPartitionRow row) {
    range = getRange(queueId, row);
    trimPosition = row.getTrimPosition();
    cursor = trimPosition + row.getAdmittedCount();
    lastPosition = cursor + row.getWaitingCount();
    headStoredAtMs = row.getHeadStoredAtMs();
    hasAttachedRows = row.getHasAttachedRows();
    nextStragglerPosition = cursor;
    referenceCount = Math.toIntExact(row.getAdmittedCount());
    references.set(0, referenceCount);
  }

  /** Returns the route keys of a stored partition. */
  public static KeyRange getRange(int queueId, TailPartitionRow row) {
    return new KeyRange(
        RouteKeys.ofHash(queueId, row.getFirstHash()),
        RouteKeys.ofHash(queueId, row.getLastHash()) + 1);
  }

  /** Returns a row with only the route keys of {@code range}. */
  public static TailPartitionRow.Builder createRow(KeyRange range) {
    return TailPartitionRow.newBuilder()
        .setFirstHash((int) range.start())
        .setLastHash((int) (range.end() - 1));
  }

  TailPartitionRow toRow() {
    return createRow(range)
        .setTrimPosition(trimPosition)
        .setAdmittedCount(cursor - trimPosition)
        .setWaitingCount(getWaitingCount())
        .setHeadStoredAtMs(headStoredAtMs)
        .setHasAttachedRows(hasAttachedRows)
        .build();
  }

  /** Returns the position of the last message that has been admitted or discarded. */
  public long getCursor() {
    return cursor;
  }

  public long getWaitingCount() {
    return lastPosition - cursor;
  }

  /** Returns whether the messages must be read before they can be discarded. */
  public boolean needsReadToDiscard() {
    return hasAttachedRows;
  }

  /** Returns whether a split at {@code splitKey} would leave route keys on both sides. */
  boolean isDividedBy(long splitKey) {
    return splitKey > range.start() && splitKey < range.end();
  }

  /** Returns whether no message needs any of the rows. */
  boolean isFinished() {
    return cursor == lastPosition && referenceCount == 0;
  }

  int getReferenceCount() {
    return referenceCount;
  }

  /** Returns whether the row at {@code position} waits or may be referenced. */
  public boolean isLive(long position) {
    return position > cursor || (position > trimPosition && references.get(getIndex(position)));
  }

  void addReference(long position) {
    references.set(getIndex(position));
    referenceCount++;
  }

  /** Records that no key refers to the admitted row at {@code position}. */
  void removeReference(long position) {
    if (isLive(position)) {
      references.clear(getIndex(position));
      referenceCount--;
    }
  }

  void clearReferences() {
    references.clear();
    referenceCount = 0;
  }

  /** Returns the position of the first row that waits or may be referenced. */
  long getFirstLivePosition() {
    return referenceCount == 0 ? cursor + 1 : trimPosition + 1 + references.nextSetBit(0);
  }

  /** Returns the last position up to {@code maxPosition} that may be referenced. One must exist. */
  long getLastReference(long maxPosition) {
    return trimPosition + 1 + references.previousSetBit(getIndex(maxPosition));
  }

  /** Raises {@link #trimPosition} to {@code position}, which must precede every live row. */
  void advanceTrimPosition(long position) {
    references =
        referenceCount == 0
            ? new BitSet(0)
            : references.get(getIndex(position) + 1, references.length());
    trimPosition = position;
  }

  @Nullable TailIndexCache getIndexCache() {
    return indexCache;
  }

  void setIndexCache(@Nullable TailIndexCache cache, MemoryBudget.Account memory) {
    memory.releaseBytes(indexCache == null ? 0 : indexCache.getHeapBytes());
    memory.addBytes(cache == null ? 0 : cache.getHeapBytes());
    indexCache = cache;
    indexCacheAgeTicks = 0;
  }

  void expireIndexCache(MemoryBudget.Account memory) {
    if (indexCache != null && ++indexCacheAgeTicks > MAX_INDEX_CACHE_AGE_TICKS) {
      setIndexCache(null, memory);
    }
  }

  /** Records that {@code message} is the first that waits. */
  void setHead(StoredMessage message) {
    headStoredAtMs = message.storedAtMs();
    headNumber = message.getArrivalNumber();
    headKnown = true;
  }

  private int getIndex(long position) {
    return Math.toIntExact(position - trimPosition - 1);
  }
}
