package dev.tiller.queue.enqueue;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.rows.DelayIndexBuild;
import dev.tiller.queue.rows.DelayIndexRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;

/**
 * Writes the rows of delayed messages and their counts. A message row is under its route key, so it
 * stays with its ordering key in a split. An index row orders it by due time within its queue.
 */
public final class DelayedRows {
  /** The due time and the number, with which the keys of both rows end. */
  private static final int POSITION_BYTES = 2 * Long.BYTES;

  private final RowStore store;
  private final QueueTable queues;

  /** The numbers of cancelled timers whose rows a step may still read, or have read. */
  private final LongSet cancelledNumbers = new LongOpenHashSet();

  DelayedRows(RowStore store, QueueTable queues) {
    this.store = store;
    this.queues = queues;
  }

  /** Returns the lowest index key with {@code dueMs} of the queue that has {@code queueRange}. */
  static RowKey getIndexBound(KeyRange queueRange, long dueMs) {
    return Tables.createKey(Tables.DELAY_INDEX, queueRange.start(), dueMs);
  }

  /** Returns the lowest row key of the messages of {@code key} that are due at {@code dueMs}. */
  static RowKey getMessageBound(long routeKey, ByteString key, long dueMs) {
    ByteString suffix = createMessageKey(routeKey, key, dueMs, 0).suffix();
    return new RowKey(
        Tables.DELAYED_MESSAGE, routeKey, suffix.substring(0, suffix.size() - Long.BYTES));
  }

  /** Returns the row key of the message to which an index row refers. */
  static RowKey getMessageKey(RowKey indexKey, DelayIndexRow reference) {
    return createMessageKey(
        reference.getRouteKey(), reference.getKey(), getDueMs(indexKey), getNumber(indexKey));
  }

  /** Returns the row key of the delayed message to which a timer's row refers. */
  static RowKey getMessageKey(long routeKey, ByteString key, TimerRow timer) {
    return createMessageKey(routeKey, key, timer.getDueMs(), timer.getNumber());
  }

  /** Returns the wall clock due time within the key of a message row. */
  public static long getDueMs(RowKey messageKey) {
    return Tables.readNumber(messageKey, messageKey.suffix().size() - POSITION_BYTES);
  }

  /**
   * Returns the shard's counter at the time when a message was written, from the key of either row.
   */
  static long getNumber(RowKey messageKey) {
    return Tables.readNumber(messageKey, messageKey.suffix().size() - Long.BYTES);
  }

  /** Returns the lowest key of a message row that {@code build} has not visited. */
  static RowKey getBuildCursor(DelayIndexBuild build) {
    return new RowKey(Tables.DELAYED_MESSAGE, build.getCursorRouteKey(), build.getCursorSuffix());
  }

  /** Writes both rows of a message, and returns the key of the index row. */
  RowKey insertMessage(QueueState queue, TransferRecord record, long dueMs, long number) {
    OutgoingMessage message = record.getMessage();
    TransferRecord header =
        record.toBuilder().setMessage(message.toBuilder().clearDelayMs().clearBody()).build();
    Row row =
        new Row(
            createMessageKey(message.getRouteKey(), message.getKey(), dueMs, number),
            RowCodec.encodeRow(header, message.getBody()));
    store.insert(row.key(), row.value());
    QueueRow.Builder counts = queues.editCounts(queue);
    counts.setDelayedCount(counts.getDelayedCount() + 1);
    // An indexed timer keeps its number, so a running build may still have to visit its row.
    return isIndexed(queue, row.key()) ? insertIndexRow(queue, row) : getIndexKey(queue, row.key());
  }

  /** Deletes an existing message row, and its index row if it has one. */
  void deleteMessage(QueueState queue, RowKey messageKey) {
    store.delete(messageKey);
    QueueRow.Builder counts = queues.editCounts(queue);
    counts.setDelayedCount(counts.getDelayedCount() - 1);
    if (isIndexed(queue, messageKey)) {
      deleteIndexRow(queue, getIndexKey(queue, messageKey));
    }
  }

  /** Records a deletion outside a step. {@link #forgetCancellation} must follow. */
  void recordCancellation(long number) {
    cancelledNumbers.add(number);
  }

  /** Returns whether a message that a step has read was deleted meanwhile. */
  boolean isCancelled(RowKey messageKey) {
    return isCancelled(getNumber(messageKey));
  }

  boolean isCancelled(long number) {
    return cancelledNumbers.contains(number);
  }

  /** Ends {@link #isCancelled}, once no step can have read the message's rows. */
  void forgetCancellation(long number) {
    cancelledNumbers.remove(number);
  }

  /** Writes the index row of a message row, and returns its key. */
  RowKey insertIndexRow(QueueState queue, Row message) {
    ByteString suffix = message.key().suffix();
    DelayIndexRow reference =
        DelayIndexRow.newBuilder()
            .setRouteKey(message.key().routeKey())
            .setKey(suffix.substring(Short.BYTES, suffix.size() - POSITION_BYTES))
            .setSizeBytes(message.value().size())
            .build();
    RowKey indexKey = getIndexKey(queue, message.key());
    store.insert(indexKey, reference.toByteString());
    QueueRow.Builder counts = queues.editCounts(queue);
    long dueMs = Tables.getLeadingNumber(indexKey);
    if (counts.getDelayIndexRowCount() == 0 || dueMs < counts.getMinDueMs()) {
      counts.setMinDueMs(dueMs);
    }
    counts.setDelayIndexRowCount(counts.getDelayIndexRowCount() + 1);
    return indexKey;
  }

  /** Deletes an existing index row. */
  void deleteIndexRow(QueueState queue, RowKey indexKey) {
    store.delete(indexKey);
    QueueRow.Builder counts = queues.editCounts(queue);
    counts.setDelayIndexRowCount(counts.getDelayIndexRowCount() - 1);
  }

  /** Returns whether an existing message row has an index row. */
  static boolean isIndexed(QueueState queue, RowKey messageKey) {
    DelayIndexBuild build = queue.getCounts().getDelayIndexBuild();
    return getNumber(messageKey) >= build.getEndNumber()
        || messageKey.compareTo(getBuildCursor(build)) < 0;
  }

  /** Parses a message row, with its body. */
  public static TransferRecord parseRecord(ByteString value) {
    return RowCodec.replaceBody(
        RowCodec.parseHeader(TransferRecord.parser(), value), RowCodec.getBody(value));
  }

  static DelayIndexRow parseIndexRow(Row row) {
    return RowCodec.parseRow(DelayIndexRow.parser(), row.value());
  }

  private static RowKey createMessageKey(long routeKey, ByteString key, long dueMs, long number) {
    ByteBuffer suffix = ByteBuffer.allocate(Short.BYTES + key.size() + POSITION_BYTES);
    key.copyTo(suffix.putShort(Shorts.checkedCast(key.size())));
    suffix.putLong(dueMs).putLong(number);
    return new RowKey(
        Tables.DELAYED_MESSAGE, routeKey, UnsafeByteOperations.unsafeWrap(suffix.array()));
  }

  private static RowKey getIndexKey(QueueState queue, RowKey messageKey) {
    return new RowKey(Tables.DELAY_INDEX, queue.range.start(), getPosition(messageKey));
  }

  private static ByteString getPosition(RowKey messageKey) {
    return messageKey.suffix().substring(messageKey.suffix().size() - POSITION_BYTES);
  }
}
