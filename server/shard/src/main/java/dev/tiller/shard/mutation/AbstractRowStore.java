package dev.tiller.shard.mutation;

import static java.util.Objects.requireNonNull;

import dev.tiller.shard.CutClock;
import dev.tiller.shard.RowLookup;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/** Writes and reads rows in place in {@link RecentBatches}. A subclass seals and commits them. */
public abstract class AbstractRowStore implements RowStore {
  protected final RecentBatches batches;
  private final BufferWriter lookupKey = BufferWriter.createOnHeap();
  private final CutClock cutClock = new CutClock();
  private @Nullable SharedBuffer foundValue;

  protected AbstractRowStore(long hashSeed) {
    batches = new RecentBatches(hashSeed);
  }

  /** Throws {@link IllegalArgumentException} if the shard does not own {@code routeKey}. */
  protected void checkRouteKey(int table, long routeKey) {}

  /** Runs after the mutation at {@code position} has joined the open batch. */
  protected abstract void onRowWritten(long position);

  /** Returns the state of a row that no recent batch changes, or null if it is not in memory. */
  protected abstract @Nullable BufferedRow findOlderRow(SharedBuffer key);

  @Override
  public final BufferWriter beginRow(int table, long routeKey) {
    checkRouteKey(table, routeKey);
    return batches.beginRow(table, routeKey);
  }

  @Override
  public final void beginValue() {
    batches.beginValue();
  }

  @Override
  public final long endInsert() {
    return endRow(MutationType.INSERT);
  }

  @Override
  public final long endPut() {
    return endRow(MutationType.PUT);
  }

  @Override
  public final void endDelete() {
    endRow(MutationType.DELETE);
  }

  @Override
  public final long getLastBatchOfTable(int table) {
    return batches.getLastBatchOfTable(table);
  }

  @Override
  public final CutClock getCutClock() {
    return cutClock;
  }

  @Override
  public final long getOpenBatch() {
    return batches.getOpenBatch();
  }

  @Override
  public final void reserveBytes(int byteCount) {
    batches.reserveBytes(byteCount);
  }

  @Override
  public final @Nullable SharedBuffer readValue(long position) {
    return batches.readValue(position);
  }

  @Override
  public final BufferWriter beginLookup(int table, long routeKey) {
    RowKeys.checkTable(table);
    checkRouteKey(table, routeKey);
    lookupKey.truncate(0);
    RowKeys.writePrefix(lookupKey, table, routeKey);
    return lookupKey;
  }

  @Override
  public final RowLookup endLookup() {
    BufferedRow row = findRow(lookupKey.getWritten(), batches.getOpenBatch());
    foundValue = row == null ? null : row.value();
    if (row == null) {
      return RowLookup.NOT_IN_MEMORY;
    }
    return foundValue == null ? RowLookup.ABSENT : RowLookup.FOUND;
  }

  @Override
  public final SharedBuffer getFoundValue() {
    return requireNonNull(foundValue, "the last lookup did not return FOUND");
  }

  /** Returns the state of a row after {@code lastBatch}, or null if it is not in memory. */
  protected final @Nullable BufferedRow findRow(SharedBuffer key, long lastBatch) {
    long position = batches.findPosition(key, lastBatch);
    return position == NO_POSITION
        ? findOlderRow(key)
        : new BufferedRow(batches.readValue(position));
  }

  /** Frees memory that an idle shard does not need. Call it periodically, between tasks. */
  protected final void trimMemory() {
    batches.trimCapacity();
    foundValue = null;
  }

  protected final void releaseBuffers() {
    batches.clear();
    lookupKey.discard();
  }

  private long endRow(MutationType type) {
    long position = batches.endRow(type);
    onRowWritten(position);
    return position;
  }
}
