package dev.tiller.protocol.packed;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.MessageOptions;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;

/**
 * A message on its way to a queue: a send or an output.
 *
 * <pre>
 * message = routeKey:8 marker:1 optionsSize:2 delayMs:5 size:2 key options content
 * </pre>
 *
 * <p>{@code size} covers the key and the options. Without options, {@code marker} and {@code
 * optionsSize} are 0. A broker of protocol 3 reads both as part of the delay, so it can parse a
 * message with options, and refuses it as out of range.
 *
 * @param routeKey holds the queue ID and the hash of the key, which is arbitrary without a key
 * @param key empty for an unkeyed message
 */
public record MessageView(
    long routeKey, long delayMs, SharedBuffer key, MessageContent content, MessageOptions options) {
  /** The heap of a decoded message, whose bytes stay in its frame. */
  public static final int HEAP_BYTES = 112;

  private static final int FIXED_BYTES = 2 * Long.BYTES + Short.BYTES;

  /** The size of an unkeyed, empty message. */
  static final int MIN_BYTES = FIXED_BYTES + Integer.BYTES + MessageContent.PREFIX_BYTES;

  private static final int DELAY_BITS = 40;
  private static final long DELAY_MASK = (1L << DELAY_BITS) - 1;
  private static final int MARKER_SHIFT = DELAY_BITS + Short.SIZE;
  private static final long OPTIONS_MARKER = 0x40;

  /** No validation covers an unknown field, so none may reach a row. */
  private static final Parser<MessageOptions> OPTIONS_PARSER =
      DiscardUnknownFieldsParser.wrap(MessageOptions.parser());

  /** Creates a message without options. */
  public MessageView(long routeKey, long delayMs, SharedBuffer key, MessageContent content) {
    this(routeKey, delayMs, key, content, MessageOptions.getDefaultInstance());
  }

  /** Returns a copy on the heap, without the origin. */
  public static MessageView copyOf(OutgoingMessage message) {
    return new MessageView(
        message.getRouteKey(),
        message.getDelayMs(),
        SharedBuffer.copyOf(message.getKey()),
        MessageContent.encode(message.getHeadersList(), message.getBody()),
        message.getOptions());
  }

  public static MessageView readFrom(BufferReader reader) {
    long routeKey = reader.readLong();
    long delayField = reader.readLong();
    int optionBytes = Short.toUnsignedInt((short) (delayField >>> DELAY_BITS));
    if (delayField >>> MARKER_SHIFT != OPTIONS_MARKER || optionBytes > Limits.MAX_OPTIONS_BYTES) {
      return new MessageView(
          routeKey, delayField, Fields.readShortSlice(reader), MessageContent.readFrom(reader));
    }
    SharedBuffer key = reader.readSlice(reader.readUnsignedShort() - optionBytes);
    MessageOptions options = reader.readMessage(OPTIONS_PARSER, optionBytes);
    long delayMs = delayField & DELAY_MASK;
    return new MessageView(routeKey, delayMs, key, MessageContent.readFrom(reader), options);
  }

  public void writeTo(BufferWriter writer) {
    writer.writeLong(routeKey);
    if (hasOptions()) {
      int optionBytes = options.getSerializedSize();
      // A delay that does not fit stays out of range.
      long delayBits = delayMs >>> DELAY_BITS == 0 ? delayMs : DELAY_MASK;
      writer.writeLong(
          (OPTIONS_MARKER << MARKER_SHIFT) | ((long) optionBytes << DELAY_BITS) | delayBits);
      writer.writeShort(Fields.toUnsignedShort(key.getLength() + optionBytes));
      writer.writeBytes(key);
      writer.writeMessage(options);
    } else {
      writer.writeLong(delayMs);
      Fields.writeShortSlice(writer, key);
    }
    content.writeTo(writer);
  }

  /** Returns the number of bytes that {@link #writeTo} writes. */
  public int getSizeBytes() {
    return FIXED_BYTES + key.getLength() + options.getSerializedSize() + content.getSizeBytes();
  }

  public boolean hasOptions() {
    return options.getSerializedSize() > 0;
  }

  /** Returns whether the message sets or cancels a timer. */
  public boolean isTimer() {
    return hasOptions() && !options.getTimerName().isEmpty();
  }

  public boolean isUnkeyed() {
    return key.getLength() == 0;
  }

  public MessageView withRouteKey(long newRouteKey) {
    return new MessageView(newRouteKey, delayMs, key, content, options);
  }

  /** Returns a copy that stays valid after the frame is released. */
  public OutgoingMessage toMessage() {
    OutgoingMessage.Builder message =
        OutgoingMessage.newBuilder()
            .setRouteKey(routeKey)
            .setDelayMs(delayMs)
            .setKey(key.copyToByteString())
            .setBody(content.getBody().copyToByteString())
            .addAllHeaders(content.copyHeaders());
    return (hasOptions() ? message.setOptions(options) : message).build();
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
