package dev.tiller.queue.ordering;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.wire.DeliveredMessage;
import dev.tiller.protocol.wire.MessageOrigin;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;

/**
 * A message in its key's order. Its {@code content} is a view of the row or request that it came
 * from.
 *
 * <pre>
 * row = PLAIN:1 id content | EXTENDED:1 id attributeBytes:4 attributes content
 * id  = originShardId:4 number:8 storedAtMs:8
 * </pre>
 *
 * <p>A row of data format 1 has the layout of {@link RowCodec}, so its first byte is 0.
 *
 * @param attributes the fields that few messages have; its ID, time and headers must be ignored
 */
public record StoredMessage(
    int originShardId,
    long number,
    long storedAtMs,
    MessageRow attributes,
    MessageContent content) {
  private static final int FORMAT_1 = 0;
  private static final int PLAIN = 1;
  private static final int EXTENDED = 2;
  private static final int SHARD_ID_OFFSET = 1;
  private static final int NUMBER_OFFSET = SHARD_ID_OFFSET + Integer.BYTES;
  private static final int TIME_OFFSET = NUMBER_OFFSET + Long.BYTES;
  private static final int FIXED_BYTES = TIME_OFFSET + Long.BYTES;

  public static StoredMessage readRow(SharedBuffer row) {
    return switch (row.getByte(0)) {
      case PLAIN -> readRow(row, MessageRow.getDefaultInstance(), FIXED_BYTES);
      case EXTENDED ->
          readRow(row, parseAttributes(row, FIXED_BYTES), skipAttributes(row, FIXED_BYTES));
      case FORMAT_1 -> readFormat1Row(row);
      default -> throw new IllegalStateException("unknown message row type " + row.getByte(0));
    };
  }

  private static StoredMessage readRow(SharedBuffer row, MessageRow attributes, int contentOffset) {
    return new StoredMessage(
        row.getInt(SHARD_ID_OFFSET),
        row.getLong(NUMBER_OFFSET),
        row.getLong(TIME_OFFSET),
        attributes,
        new MessageContent(row.slice(contentOffset, row.getLength() - contentOffset)));
  }

  /** Returns the number of bytes that {@link #writeRow} writes. */
  int measureRow() {
    int attributeBytes = attributes.getSerializedSize();
    return FIXED_BYTES
        + (attributeBytes > 0 ? Integer.BYTES + attributeBytes : 0)
        + content.bytes().getLength();
  }

  void writeRow(BufferWriter writer) {
    int attributeBytes = attributes.getSerializedSize();
    writer.writeByte(attributeBytes == 0 ? PLAIN : EXTENDED);
    writer.writeInt(originShardId);
    writer.writeLong(number);
    writer.writeLong(storedAtMs);
    if (attributeBytes > 0) {
      writer.writeInt(attributeBytes);
      writer.writeMessage(attributes);
    }
    writer.writeBytes(content.bytes());
  }

  /** Returns a copy on the heap with {@code body}. */
  StoredMessage withBody(ByteString body) {
    return new StoredMessage(
        originShardId,
        number,
        storedAtMs,
        attributes,
        MessageContent.encode(content.copyHeaders(), body));
  }

  /** Returns the shard's counter at the time when the message joined this key. */
  public long getArrivalNumber() {
    return attributes.getArrivalNumber() != 0 ? attributes.getArrivalNumber() : number;
  }

  /** Returns a copy of a message of {@code entry} that keeps its ID when it is stored again. */
  public OutgoingMessage toOutgoingMessage(KeyEntry entry) {
    return OutgoingMessage.newBuilder()
        .setRouteKey(entry.routeKey)
        .setKey(entry.isUnkeyed() ? ByteString.EMPTY : entry.wrapKey())
        .setBody(content.getBody().copyToByteString())
        .addAllHeaders(content.copyHeaders())
        .setOrigin(MessageOrigin.newBuilder().setShardId(originShardId).setNumber(number))
        .build();
  }

  /** Returns a copy of the message as a peek reports it. */
  public DeliveredMessage toDeliveredMessage() {
    return DeliveredMessage.newBuilder()
        .setOriginShardId(originShardId)
        .setNumber(number)
        .setStoredAtMs(storedAtMs)
        .setBody(content.getBody().copyToByteString())
        .addAllHeaders(content.copyHeaders())
        .build();
  }

  private static StoredMessage readFormat1Row(SharedBuffer row) {
    MessageRow header = parseAttributes(row, 0);
    int bodyOffset = skipAttributes(row, 0);
    ByteString body = row.copyToByteString(bodyOffset, row.getLength() - bodyOffset);
    return new StoredMessage(
        header.getOriginShardId(),
        header.getNumber(),
        header.getStoredAtMs(),
        header,
        MessageContent.encode(header.getHeadersList(), body));
  }

  private static MessageRow parseAttributes(SharedBuffer row, int offset) {
    return RowCodec.parseRow(
        MessageRow.parser(), row.copyToByteString(offset + Integer.BYTES, row.getInt(offset)));
  }

  private static int skipAttributes(SharedBuffer row, int offset) {
    return offset + Integer.BYTES + row.getInt(offset);
  }
}
