package dev.tiller.protocol.packed;

import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;

/**
 * A message on its way to a queue: a send or an output.
 *
 * @param routeKey holds the queue ID and the hash of the key, which is arbitrary without a key
 * @param key empty for an unkeyed message
 */
public record MessageView(long routeKey, long delayMs, SharedBuffer key, MessageContent content) {
  /** The heap of a decoded message, whose bytes stay in its frame. */
  public static final int HEAP_BYTES = 112;

  private static final int FIXED_BYTES = 2 * Long.BYTES + Short.BYTES;

  /** The size of an unkeyed, empty message. */
  static final int MIN_BYTES = FIXED_BYTES + Integer.BYTES + MessageContent.PREFIX_BYTES;

  /** Returns a copy on the heap, without the origin. */
  public static MessageView copyOf(OutgoingMessage message) {
    return new MessageView(
        message.getRouteKey(),
        message.getDelayMs(),
        SharedBuffer.copyOf(message.getKey()),
        MessageContent.encode(message.getHeadersList(), message.getBody()));
  }

  public static MessageView readFrom(BufferReader reader) {
    return new MessageView(
        reader.readLong(),
        reader.readLong(),
        Fields.readShortSlice(reader),
        MessageContent.readFrom(reader));
  }

  public void writeTo(BufferWriter writer) {
    writer.writeLong(routeKey);
    writer.writeLong(delayMs);
    Fields.writeShortSlice(writer, key);
    content.writeTo(writer);
  }

  /** Returns the number of bytes that {@link #writeTo} writes. */
  public int getSizeBytes() {
    return FIXED_BYTES + key.getLength() + content.getSizeBytes();
  }

  public boolean isUnkeyed() {
    return key.getLength() == 0;
  }

  public MessageView withRouteKey(long newRouteKey) {
    return new MessageView(newRouteKey, delayMs, key, content);
  }

  /** Returns a copy that stays valid after the frame is released. */
  public OutgoingMessage toMessage() {
    return OutgoingMessage.newBuilder()
        .setRouteKey(routeKey)
        .setDelayMs(delayMs)
        .setKey(key.copyToByteString())
        .setBody(content.getBody().copyToByteString())
        .addAllHeaders(content.copyHeaders())
        .build();
  }

  /** Reads the number (i32) of the messages that follow, which must fit the remaining bytes. */
  public static int readCount(BufferReader reader) {
    int count = reader.readInt();
    if (count < 0 || count > reader.getRemainingBytes() / MIN_BYTES) {
      throw new MalformedBufferException(
          "message count is " + count + " but " + reader.getRemainingBytes() + " bytes remain");
    }
    return count;
  }

  static List<MessageView> readList(BufferReader reader) {
    int count = readCount(reader);
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(readFrom(reader));
    }
    MessageView[] messages = new MessageView[count];
    for (int index = 0; index < count; index++) {
      messages[index] = readFrom(reader);
    }
    return List.of(messages);
  }

  static void writeList(BufferWriter writer, List<MessageView> messages) {
    writer.writeInt(messages.size());
    for (int index = 0; index < messages.size(); index++) {
      messages.get(index).writeTo(writer);
    }
  }

  static long measureList(List<MessageView> messages) {
    long sizeBytes = Integer.BYTES;
    for (int index = 0; index < messages.size(); index++) {
      sizeBytes += messages.get(index).getSizeBytes();
    }
    return sizeBytes;
  }
}
