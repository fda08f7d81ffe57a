package dev.tiller.queue.outbox;

import dev.tiller.shard.RowStore;
import org.jspecify.annotations.Nullable;

/** What stays in memory of a message for another shard until that shard has stored it. */
final class OutboxRecord {
  /** The heap size of a record with its group and their index entries. */
  static final int HEAP_BYTES = 270;

  /** The size of a row apart from its content and its owner's key. */
  private static final int ROW_OVERHEAD_BYTES = 24;

  final long position;
  final long routeKey;
  final int contentBytes;
  final OutputGroup group;
  final @Nullable OutboxRecord previousInGroup;
  boolean stored;

  /** {@link DeferredRecords} counts the record's size. */
  boolean deferred;

  /** Where this leader has written the record's row, if it has. */
  long logPosition = RowStore.NO_POSITION;

  /** Where the content is in the buffer of a prepared group. */
  int bufferOffset;

  OutboxRecord(long position, long routeKey, int contentBytes, OutputGroup group) {
    this.position = position;
    this.routeKey = routeKey;
    this.contentBytes = contentBytes;
    this.group = group;
    previousInGroup = group.lastRecord;
  }

  boolean isUnroutable() {
    return routeKey < 0;
  }

  int getRowBytes() {
    return ROW_OVERHEAD_BYTES
        + contentBytes
        + (group.owner == null ? 0 : group.owner.suffix().size());
  }
}
