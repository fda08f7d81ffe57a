package dev.tiller.shard.mutation;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.shard.RowStore.NO_POSITION;

import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's open batch and its recently sealed ones, as the payloads of their log entries. Their
 * mutations can be read in place, by position or by key. Not thread-safe.
 */
public final class RecentBatches {
  private static final int NO_OFFSET = -1;

  private record SealedBatch(SharedBuffer payload, long endPosition) {}

  private static final SealedBatch RELEASED = new SealedBatch(SharedBuffer.EMPTY, NO_POSITION);

  private final long hashSeed;
  private final BufferWriter writer = new BufferWriter();
  private final MutationIndex index = new MutationIndex();
  private final long[] lastBatchesByTable = new long[RowKey.MAX_TABLE + 1];

  /** For a group of mutations that are being sealed, the older position with the same hash. */
  private final long[] candidates = new long[32];

  /** A ring, by batch number. */
  private SealedBatch[] sealedBatches = {RELEASED, RELEASED};

  private long firstBatch = 1;
  private long openBatch = 1;
  private long firstOpenPosition = 1;
  private long reservedBytes;
  private int openTable;
  private int keyOffset = NO_OFFSET;
  private int valueOffset = NO_OFFSET;

  @SuppressWarnings("unused") // It keeps the compiler from removing the loads that prefetch keys.
  private int prefetchSum;

  /** Clients choose keys, so they must not know {@code hashSeed}. */
  public RecentBatches(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  public long getOpenBatch() {
    return openBatch;
  }

  /** Returns the newest batch that changes {@code table}, or 0. */
  public long getLastBatchOfTable(int table) {
    return lastBatchesByTable[table];
  }

  /** Returns about the size of the open batch, and 0 only if it has no mutation. */
  public int getOpenBytes() {
    return writer.getPosition();
  }

  /** Returns about the size that the open batch will have once its reserved bytes are written. */
  public long getExpectedBytes() {
    return getOpenBytes() + reservedBytes;
  }

  /** Announces bytes that are written just before the open batch is sealed. */
  public void reserveBytes(int byteCount) {
    reservedBytes += byteCount;
  }

  /** Starts a mutation, and returns the writer for its key's suffix and its value. */
  public BufferWriter beginRow(int table, long routeKey) {
    checkState(keyOffset == NO_OFFSET, "the previous row has not ended");
    RowKeys.checkTable(table);
    lastBatchesByTable[table] = openBatch;
    openTable = table;
    beginPayloadIfEmpty();
    keyOffset = writer.getPosition();
    RowKeys.writePrefix(writer, table, routeKey);
    return writer;
  }

  public void beginValue() {
    valueOffset = writer.getPosition();
  }

  /** Ends the mutation and returns its position. */
  public long endRow(MutationType type) {
    boolean isDeletion = type == MutationType.DELETE;
    checkState(
        keyOffset != NO_OFFSET && isDeletion == (valueOffset < keyOffset),
        "%s does not match the calls of beginRow and beginValue",
        type);
    int startOffset = keyOffset;
    int keyLength = (isDeletion ? writer.getPosition() : valueOffset) - startOffset;
    int valueLength = writer.getPosition() - startOffset - keyLength;
    keyOffset = NO_OFFSET;
    valueOffset = NO_OFFSET;
    boolean isListRow = RowKey.isListTable(openTable);
    if (isListRow ? !isListKey(startOffset, keyLength) : keyLength > RowKeys.MAX_KEY_BYTES) {
      writer.truncate(startOffset);
      throw new IllegalArgumentException("invalid row key of " + keyLength + " bytes");
    }
    int hash = RowKeys.computeHash(hashSeed, writer.getBuffer(), startOffset, keyLength);
    // Replicas would hold the entry of an insertion until the row's own deletion.
    MutationType loggedType = isListRow && !isDeletion ? MutationType.PUT : type;
    return index.addMutation(
        hash, (int) openBatch, loggedType, startOffset, keyLength, valueLength);
  }

  private boolean isListKey(int offset, int keyLength) {
    return keyLength == RowKeys.LIST_KEY_BYTES
        && writer.getBuffer().getByte(offset + RowKeys.PREFIX_BYTES) >= 0;
  }

  /** Opens the next batch. Returns the payload, which is borrowed until its batch is released. */
  public SharedBuffer sealBatch(@Nullable RangeChange change) {
    return sealBatch(change, 0);
  }

  /** Does the same for a batch that follows the cut {@code cutNumber}, unless that is 0. */
  public SharedBuffer sealBatch(@Nullable RangeChange change, long cutNumber) {
    checkState(keyOffset == NO_OFFSET, "the last row has not ended");
    beginPayloadIfEmpty();
    reservedBytes = 0;
    int splitOffset = MutationEncoder.writeMarkers(writer, cutNumber, change);
    long endPosition = index.getNextPosition();
    index.linkRecords();
    for (long position = firstOpenPosition; position < endPosition; position += candidates.length) {
      writeDescriptors(position, (int) Math.min(candidates.length, endPosition - position));
    }
    SharedBuffer payload = MutationEncoder.finishPayload(writer, splitOffset);
    if (openBatch - firstBatch == sealedBatches.length) {
      growRing();
    }
    sealedBatches[getRingIndex(openBatch++)] = new SealedBatch(payload, endPosition);
    firstOpenPosition = endPosition;
    return payload;
  }

  /** Releases the sealed batches up to and including {@code lastBatch}. */
  public void releaseBatches(long lastBatch) {
    for (; firstBatch <= lastBatch; firstBatch++) {
      SealedBatch batch = sealedBatches[getRingIndex(firstBatch)];
      sealedBatches[getRingIndex(firstBatch)] = RELEASED;
      index.removeBefore(batch.endPosition());
      batch.payload().release();
    }
  }

  /** Releases all batches, and empties the open one. */
  public void clear() {
    releaseBatches(openBatch - 1);
    writer.discard();
    firstOpenPosition = index.getNextPosition();
    index.removeBefore(firstOpenPosition);
  }

  /** Frees part of the index if little of it has been used since the previous call. */
  public void trimCapacity() {
    index.trimCapacity();
  }

  /**
   * Returns the position of the newest mutation of an encoded key in the batches up to and
   * including {@code lastBatch}, or {@code NO_POSITION}.
   */
  public long findPosition(SharedBuffer key, long lastBatch) {
    long position = index.findNewest(RowKeys.computeHash(hashSeed, key, 0, key.getLength()));
    while (position != NO_POSITION
        && (index.getBatch(position) - (int) lastBatch > 0
            || !hasKey(position, key, 0, key.getLength()))) {
      position = index.findOlder(position);
    }
    return position;
  }

  /** Returns the type of a mutation whose batch has not been released. */
  public MutationType getType(long position) {
    return index.getType(position);
  }

  /** Returns a view of the encoded key of a mutation whose batch has not been released. */
  public SharedBuffer readKey(long position) {
    return getPayload(position).slice(index.getKeyOffset(position), index.getKeyLength(position));
  }

  /** Returns a view of a mutation's value, or null for a deletion or a released batch. */
  public @Nullable SharedBuffer readValue(long position) {
    if (!index.containsPosition(position) || index.getType(position) == MutationType.DELETE) {
      return null;
    }
    int offset = index.getKeyOffset(position) + index.getKeyLength(position);
    return getPayload(position).slice(offset, index.getValueLength(position));
  }

  /** Each step is a loop of independent loads, so that their cache misses overlap. */
  private void writeDescriptors(long firstPosition, int count) {
    for (int offset = 0; offset < count; offset++) {
      long position = firstPosition + offset;
      candidates[offset] =
          index.getType(position) == MutationType.INSERT ? NO_POSITION : index.findOlder(position);
    }
    int sum = 0;
    for (int offset = 0; offset < count; offset++) {
      long candidate = candidates[offset];
      if (candidate != NO_POSITION) {
        sum += getPayload(candidate).getByte(index.getKeyOffset(candidate));
      }
    }
    prefetchSum = sum;
    for (int offset = 0; offset < count; offset++) {
      long position = firstPosition + offset;
      int distance = findDistanceToReplacedWrite(position, candidates[offset]);
      MutationEncoder.writeDescriptor(
          writer,
          index.getType(position),
          index.getKeyLength(position),
          index.getValueLength(position),
          distance);
    }
  }

  private int findDistanceToReplacedWrite(long position, long candidate) {
    int offset = index.getKeyOffset(position);
    int keyLength = index.getKeyLength(position);
    // A trim deletes other rows too, so it cancels nothing.
    if (candidate == NO_POSITION || RowKey.isListTable(writer.getBuffer().getByte(offset))) {
      return 0;
    }
    long previous = candidate;
    while (previous != NO_POSITION && !hasKey(previous, writer.getBuffer(), offset, keyLength)) {
      previous = index.findOlder(previous);
    }
    return previous == NO_POSITION || index.getType(previous) == MutationType.DELETE
        ? 0
        : (int) (position - previous);
  }

  private boolean hasKey(long position, SharedBuffer buffer, int offset, int keyLength) {
    return index.getKeyLength(position) == keyLength
        && getPayload(position)
            .rangeEquals(index.getKeyOffset(position), buffer, offset, keyLength);
  }

  private SharedBuffer getPayload(long position) {
    return position >= firstOpenPosition
        ? writer.getBuffer()
        : sealedBatches[getRingIndex(index.getBatch(position))].payload();
  }

  private void growRing() {
    SealedBatch[] oldRing = sealedBatches;
    sealedBatches = new SealedBatch[2 * oldRing.length];
    for (long batch = firstBatch; batch < openBatch; batch++) {
      sealedBatches[getRingIndex(batch)] = oldRing[(int) batch & (oldRing.length - 1)];
    }
  }

  private int getRingIndex(long batch) {
    return (int) batch & (sealedBatches.length - 1);
  }

  private void beginPayloadIfEmpty() {
    if (writer.getPosition() == 0) {
      MutationEncoder.beginPayload(writer);
    }
  }
}
