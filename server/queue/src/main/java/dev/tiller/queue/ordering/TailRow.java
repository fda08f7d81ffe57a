package dev.tiller.queue.ordering;

import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.Limits;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.queue.runtime.ValueViews;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;

/**
 * A view of a row of {@link Tables#TAIL}: a message, and the key that it will join.
 *
 * <pre>
 * row = routeKey:8 unkeyed:1 keyBytes:2 key messageRow
 * </pre>
 *
 * @param position consecutive within a partition
 */
public record TailRow(long position, SharedBuffer value) {
  private static final int UNKEYED_OFFSET = Long.BYTES;
  private static final int KEY_SIZE_OFFSET = UNKEYED_OFFSET + 1;
  private static final int KEY_OFFSET = KEY_SIZE_OFFSET + Short.BYTES;

  /** Returns a view of a row that has been read from the store. */
  public static TailRow wrapRow(Row row) {
    return new TailRow(Tables.getLeadingNumber(row.key()), ValueViews.wrapValue(row.value()));
  }

  /** Returns the key of the row at {@code position}. */
  public static RowKey createRowKey(TailPartition partition, long position) {
    return RowKey.ofListRow(Tables.TAIL, partition.range.start(), position);
  }

  /** Writes the fields that precede the message row. */
  public static void writeHeader(BufferWriter writer, long routeKey, byte[] key, boolean unkeyed) {
    writer.writeLong(routeKey);
    writer.writeByte(unkeyed ? 1 : 0);
    writer.writeShort(key.length);
    writer.writeBytes(key, 0, key.length);
  }

  public long getRouteKey() {
    return value.getLong(0);
  }

  /** Returns whether {@link #getKey} is synthetic. */
  public boolean isUnkeyed() {
    return value.getByte(UNKEYED_OFFSET) != 0;
  }

  public SharedBuffer getKey() {
    return value.slice(KEY_OFFSET, getKeyBytes());
  }

  /** Returns the key of the row in {@link Tables#KEY} that the message belongs to. */
  public RowKey getOwnerRowKey() {
    return new RowKey(Tables.KEY, getRouteKey(), getKey().copyToByteString());
  }

  /** Returns the value that the message would have in {@link Tables#MESSAGE}. */
  public SharedBuffer getMessageRow() {
    int offset = KEY_OFFSET + getKeyBytes();
    return value.slice(offset, value.getLength() - offset);
  }

  /** Returns an upper bound on the heap of the decoded message. */
  public int estimateDecodedBytes() {
    StoredMessage message = readMessage();
    int bodyRowBytes = message.attributes().getBodyNumber() == 0 ? 0 : Limits.MAX_BODY_BYTES;
    return value.getLength()
        + bodyRowBytes
        + message.content().getHeaderCount() * DecodedSize.HEADER_BYTES;
  }

  int getMessageRowBytes() {
    return value.getLength() - KEY_OFFSET - getKeyBytes();
  }

  public StoredMessage readMessage() {
    return StoredMessage.readRow(getMessageRow());
  }

  private int getKeyBytes() {
    return Short.toUnsignedInt(value.getShort(KEY_SIZE_OFFSET));
  }
}
