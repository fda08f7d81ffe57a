package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RangeChange;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's committed entries until the rows that they insert have been deleted, and then
 * applies to the write buffers only the mutations that no later one cancels. The write buffers show
 * a consistent state only after {@link #applyEntries}. See {@code journal/held-entries.md}. Owned
 * by the shard's loop.
 */
public final class CommittedEntryBuffer {
  /** About the heap memory that a leader needs for each held entry and each of its mutations. */
  private static final int ENTRY_OVERHEAD_BYTES = 192;

  private static final int MUTATION_OVERHEAD_BYTES = 48;

  private record HeldEntry(SharedBuffer payload, long firstPosition, long endPosition, long time) {
    long getOverheadBytes() {
      return ENTRY_OVERHEAD_BYTES + MUTATION_OVERHEAD_BYTES * (endPosition - firstPosition);
    }
  }

  private final BufferStack buffers;
  private final BufferMemory memory;
  private final MutationDecoder decoder = new MutationDecoder();
  private final MutationMarks marks = new MutationMarks();
  private final PayloadCompactor compactor = new PayloadCompactor(marks, decoder);
  private final Long2ObjectLinkedOpenHashMap<HeldEntry> entriesByIndex =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The newest entries. The others stay only so that their payloads can be read and compacted. */
  private final ArrayDeque<HeldEntry> unappliedEntries = new ArrayDeque<>(0);

  public CommittedEntryBuffer(BufferStack buffers, BufferMemory memory) {
    this.buffers = buffers;
    this.memory = memory;
  }

  /** Adds an entry whose values are all copied. */
  public @Nullable RangeChange addEntry(long index, SharedBuffer payload, long time) {
    return addEntry(index, payload, PayloadLocation.UNKNOWN, time);
  }

  /**
   * Retains the payload of the next committed entry that has one, and returns its split or merge.
   * Nothing cancels its mutations of lists, so those are applied at once.
   *
   * @param time in any unit that never decreases
   */
  public @Nullable RangeChange addEntry(
      long index, SharedBuffer payload, PayloadLocation location, long time) {
    boolean changesLists = false;
    long firstPosition = marks.getNextPosition();
    decoder.reset(payload);
    while (decoder.readMutation()) {
      marks.addMutation(decoder);
      changesLists = changesLists || decoder.isListMutation();
    }
    if (changesLists) {
      applyListMutations(payload, location);
    }
    HeldEntry entry = new HeldEntry(payload, firstPosition, marks.getNextPosition(), time);
    entriesByIndex.put(index, entry);
    unappliedEntries.add(entry);
    memory.addHeldBytes(payload.retainAndCharge() + entry.getOverheadBytes());
    return decoder.getRangeChange();
  }

  /** Returns the split or merge of an entry that has not been added. */
  public @Nullable RangeChange readRangeChange(SharedBuffer payload) {
    return decoder.reset(payload).getRangeChange();
  }

  /** Returns the number of the cut that precedes an entry, or 0. */
  public long readCutNumber(SharedBuffer payload) {
    return decoder.reset(payload).getCutNumber();
  }

  /** Makes the write buffers show every entry. */
  public void applyEntries() {
    applyEntriesExceptNewest(0);
  }

  private void applyListMutations(SharedBuffer payload, PayloadLocation location) {
    ReferencePolicy policy = memory.getReferencePolicy();
    int minValueBytes = policy.getMinValueBytes();
    int minReferencedBytes = policy.isLogDense() ? minValueBytes : Integer.MAX_VALUE;
    long largeValueBytes = 0;
    for (decoder.reset(payload); decoder.readMutation(); ) {
      if (decoder.isListMutation()) {
        buffers.applyListMutation(decoder, location, minReferencedBytes);
        int valueBytes = decoder.getValueLength();
        largeValueBytes += valueBytes >= minValueBytes ? valueBytes : 0;
      }
    }
    policy.recordValueBytes(largeValueBytes);
    buffers.reportGrowth();
  }

  /**
   * Makes the write buffers show the rows that the newest {@code entryCount} entries leave alone.
   */
  public void applyEntriesExceptNewest(long entryCount) {
    while (unappliedEntries.size() > entryCount) {
      HeldEntry entry = unappliedEntries.removeFirst();
      decoder.reset(entry.payload());
      for (long position = entry.firstPosition(); decoder.readMutation(); position++) {
        MutationType type =
            decoder.isOmitted() ? null : marks.resolveMutation(position, decoder.getType());
        if (type != null && !decoder.isListMutation()) {
          buffers.applyMutation(type, decoder);
        }
      }
      buffers.reportGrowth();
    }
  }

  /**
   * Applies and releases the oldest entries while they await no deletion, were added no later than
   * {@code expiryTime}, or exceed the broker's memory for held entries.
   *
   * @param maxHeldBytes see {@link BufferMemory#canHoldEntries}
   * @param beforeRelease receives each entry's index
   */
  public void releaseEntries(long expiryTime, long maxHeldBytes, LongConsumer beforeRelease) {
    while (!entriesByIndex.isEmpty()) {
      long index = entriesByIndex.firstLongKey();
      HeldEntry entry = entriesByIndex.get(index);
      if (entry.time() > expiryTime
          && !marks.isSettledBefore(entry.endPosition())
          && memory.canHoldEntries(maxHeldBytes)) {
        return;
      }
      applyEntriesExceptNewest(entriesByIndex.size() - 1);
      beforeRelease.accept(index);
      removeOldestEntry();
    }
  }

  /** Releases all entries without applying them. */
  public void discardEntries() {
    unappliedEntries.clear();
    while (!entriesByIndex.isEmpty()) {
      removeOldestEntry();
    }
  }

  /**
   * Returns the payload of the held entry at {@code index} without the insertions that committed
   * deletions cancel in the tables that {@code canOmitRows} accepts, or null if there are none. The
   * caller must release it.
   */
  public @Nullable SharedBuffer compactPayload(long index, IntPredicate canOmitRows) {
    HeldEntry entry = entriesByIndex.get(index);
    return entry == null
        ? null
        : compactor.compactPayload(entry.payload(), entry.firstPosition(), canOmitRows);
  }

  /** Frees part of the memory that only a higher load needed. */
  public void trimCapacity() {
    marks.trimCapacity();
    decoder.clear();
  }

  private void removeOldestEntry() {
    HeldEntry entry = entriesByIndex.removeFirst();
    marks.removeBefore(entry.endPosition());
    memory.addHeldBytes(-entry.payload().releaseCharge() - entry.getOverheadBytes());
  }
}
