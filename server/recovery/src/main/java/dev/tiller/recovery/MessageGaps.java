package dev.tiller.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;

/**
 * Repairs the keys of an incomplete replica, which lacks the messages that were deleted within a
 * moment of their arrival. A key's messages must have consecutive sequences, so the remaining ones
 * are renumbered in order. Such a key loses its lease, which may cover a missing message.
 */
final class MessageGaps {
  static final MessageGaps NONE = new MessageGaps(Map.of());

  private record RemainingMessages(long firstRowSequence, long count, boolean hasHead) {}

  /** By the row key in {@link Tables#KEY}. */
  private final Map<RowKey, RemainingMessages> keysWithGaps;

  private MessageGaps(Map<RowKey, RemainingMessages> keysWithGaps) {
    this.keysWithGaps = keysWithGaps;
  }

  /** Compares each key row in {@code range} with its message rows. */
  static MessageGaps findGaps(RowScanner rows, KeyRange range) {
    Map<RowKey, RemainingMessages> keysWithGaps = new HashMap<>();
    PeekingIterator<Row> messages =
        Iterators.peekingIterator(rows.scanTable(Tables.MESSAGE, range).iterator());
    // The keys of one route key can be in a different order in the two tables.
    Map<RowKey, LongSummaryStatistics> sequencesByKey = new HashMap<>();
    for (Row row : rows.scanTable(Tables.KEY, range)) {
      while (messages.hasNext()
          && requireNonNull(messages.peek()).key().routeKey() <= row.key().routeKey()) {
        RowKey messageKey = requireNonNull(messages.next()).key();
        sequencesByKey
            .computeIfAbsent(getOwner(messageKey), unused -> new LongSummaryStatistics())
            .accept(getSequence(messageKey));
      }
      LongSummaryStatistics sequences =
          Objects.requireNonNullElseGet(
              sequencesByKey.remove(row.key()), LongSummaryStatistics::new);
      KeyRow key = RowCodec.parseRow(KeyRow.parser(), row.value());
      long headSequence = key.getHeadSequence();
      // No replica lacks a row of a tail.
      boolean isHeadInTail = key.getHeadTailPosition() != 0;
      if (isHeadInTail) {
        sequences.accept(headSequence);
      }
      if (sequences.getCount() < key.getMessageCount()) {
        keysWithGaps.put(
            RowCodec.copyKey(row.key()),
            new RemainingMessages(
                headSequence + (isHeadInTail ? 1 : 0),
                sequences.getCount(),
                sequences.getMin() == headSequence));
      }
    }
    return new MessageGaps(keysWithGaps);
  }

  /** Returns the row key in {@link Tables#KEY} that a message row belongs to. */
  static RowKey getOwner(RowKey messageKey) {
    ByteString suffix = messageKey.suffix();
    return new RowKey(
        Tables.KEY, messageKey.routeKey(), suffix.substring(0, suffix.size() - Long.BYTES));
  }

  boolean hasGap(RowKey key) {
    return keysWithGaps.containsKey(key);
  }

  /** Returns a view of {@code rows} without gaps. */
  RowScanner closeGaps(RowScanner rows) {
    if (keysWithGaps.isEmpty()) {
      return rows;
    }
    return (table, range) -> {
      Iterable<Row> stored = rows.scanTable(table, range);
      return switch (table) {
        case Tables.KEY ->
            Iterables.transform(Iterables.filter(stored, this::hasMessages), this::repairKey);
        case Tables.MESSAGE -> () -> renumberMessages(stored.iterator());
        case Tables.STUCK_KEY -> Iterables.filter(stored, this::hasHead);
        default -> stored;
      };
    };
  }

  private boolean hasMessages(Row keyRow) {
    RemainingMessages remaining = keysWithGaps.get(keyRow.key());
    return remaining == null || remaining.count() > 0;
  }

  private boolean hasHead(Row stuckKeyRow) {
    RemainingMessages remaining = keysWithGaps.get(stuckKeyRow.key().withTable(Tables.KEY));
    return remaining == null || remaining.hasHead();
  }

  private Row repairKey(Row row) {
    RemainingMessages remaining = keysWithGaps.get(row.key());
    if (remaining == null) {
      return row;
    }
    KeyRow.Builder key = RowCodec.parseRow(KeyRow.parser(), row.value()).toBuilder();
    key.setMessageCount(remaining.count()).clearLease();
    if (!remaining.hasHead()) {
      key.clearFailedAttempts()
          .clearLastError()
          .clearNacked()
          .clearFailureNumber()
          .clearRetryAtMs()
          .clearParked()
          .clearAwaitingOperator()
          .clearAwaitingMove()
          .clearHeadTimerName()
          .clearHasStuckKeyRow();
    }
    return new Row(row.key(), key.build().toByteString());
  }

  private Iterator<Row> renumberMessages(Iterator<Row> messages) {
    Map<RowKey, Long> messageCountsByKey = new HashMap<>();
    return Iterators.transform(
        messages,
        row -> {
          RowKey owner = getOwner(row.key());
          RemainingMessages remaining = keysWithGaps.get(owner);
          if (remaining == null) {
            return row;
          }
          long sequence =
              remaining.firstRowSequence() + messageCountsByKey.merge(owner, 1L, Long::sum) - 1;
          return new Row(
              Tables.createKey(Tables.MESSAGE, owner.routeKey(), owner.suffix(), sequence),
              row.value());
        });
  }

  private static long getSequence(RowKey messageKey) {
    ByteString suffix = messageKey.suffix();
    return suffix.substring(suffix.size() - Long.BYTES).asReadOnlyByteBuffer().getLong();
  }
}
