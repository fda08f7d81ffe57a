package dev.tiller.protocol.packed;

import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import org.jspecify.annotations.Nullable;

/**
 * A message on its way from one shard to another. The message and its extras are the record's
 * content, which is copied unchanged from an outbox row to a transfer.
 *
 * @param position the position in the source's outbox, or 0 until it has one
 * @param holdPosition if not 0, the message is held until the source's commit there is complete
 * @param extras the fields that most records lack, such as the message's origin
 */
public record RecordView(
    long position, long holdPosition, MessageView message, @Nullable TransferRecord extras) {
  static final int POSITION_BYTES = 2 * Long.BYTES;

  /** Writes the message, the size of the extras (u16) and the extras. */
  public static void writeContent(
      BufferWriter writer, MessageView message, @Nullable TransferRecord extras) {
    message.writeTo(writer);
    writer.writeShort(extras == null ? 0 : Fields.toUnsignedShort(extras.getSerializedSize()));
    if (extras != null) {
      writer.writeMessage(extras);
    }
  }

  /** Returns the number of bytes that {@link #writeContent} writes. */
  public static int measureContent(MessageView message, @Nullable TransferRecord extras) {
    return message.getSizeBytes() + Short.BYTES + (extras == null ? 0 : extras.getSerializedSize());
  }

  /** Returns {@code record} without its position and the fields that a {@link MessageView} has. */
  public static TransferRecord selectExtras(TransferRecord record) {
    TransferRecord.Builder extras = record.toBuilder().clearPosition().clearMessage();
    if (record.getMessage().hasOrigin()) {
      extras.getMessageBuilder().setOrigin(record.getMessage().getOrigin());
    }
    return extras.build();
  }

  /** Inverts {@link #selectExtras} with a copy of {@code message}. */
  public static TransferRecord.Builder mergeExtras(
      MessageView message, @Nullable TransferRecord extras) {
    if (extras == null) {
      return TransferRecord.newBuilder().setMessage(message.toMessage());
    }
    TransferRecord.Builder record = extras.toBuilder().setMessage(message.toMessage());
    if (extras.getMessage().hasOrigin()) {
      record.getMessageBuilder().setOrigin(extras.getMessage().getOrigin());
    }
    return record;
  }

  /** Returns a record at the same position whose content is a copy of {@code record}. */
  public RecordView withContent(TransferRecord record) {
    return new RecordView(
        position, holdPosition, MessageView.copyOf(record.getMessage()), selectExtras(record));
  }

  /** Inverts {@link #writeContent} with a copy of the content. */
  public static TransferRecord readContent(BufferReader reader) {
    return mergeExtras(MessageView.readFrom(reader), readExtras(reader)).build();
  }

  static RecordView readFrom(BufferReader reader) {
    return new RecordView(
        reader.readLong(), reader.readLong(), MessageView.readFrom(reader), readExtras(reader));
  }

  private static @Nullable TransferRecord readExtras(BufferReader reader) {
    int sizeBytes = reader.readUnsignedShort();
    return sizeBytes == 0 ? null : reader.readMessage(TransferRecord.parser(), sizeBytes);
  }
}
