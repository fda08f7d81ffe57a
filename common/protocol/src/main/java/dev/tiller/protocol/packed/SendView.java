package dev.tiller.protocol.packed;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.List;

/**
 * Messages with consecutive sequences. A failure refuses all of them and consumes no sequence.
 *
 * @param waitingCount the session's later messages that wait because its window is full. It is only
 *     a hint for splits.
 */
public record SendView(
    List<MessageView> messages, SessionId session, long epoch, long firstSequence, int waitingCount)
    implements RequestBody {
  private static final int FIXED_BYTES = 4 * Long.BYTES + Short.BYTES + Integer.BYTES;

  static SendView readFrom(BufferReader reader) {
    return new SendView(
        MessageView.readList(reader),
        SessionId.newBuilder()
            .setRouteKey(reader.readLong())
            .setNumber(reader.readLong())
            .setName(readName(reader))
            .build(),
        reader.readLong(),
        reader.readLong(),
        reader.readInt());
  }

  /** The name is the only field that is copied, so its size must be bounded. */
  private static String readName(BufferReader reader) {
    String name = Fields.readText(reader);
    if (name.length() > Limits.MAX_NAME_LENGTH) {
      throw new MalformedBufferException(
          "producer name length is "
              + name.length()
              + " but the limit is "
              + Limits.MAX_NAME_LENGTH);
    }
    return name;
  }

  @Override
  public RequestType getType() {
    return RequestType.SEND;
  }

  @Override
  public long getSizeBytes() {
    return MessageView.measureList(messages) + FIXED_BYTES + session.getNameBytes().size();
  }

  @Override
  public void writeTo(BufferWriter writer) {
    MessageView.writeList(writer, messages);
    writer.writeLong(session.getRouteKey());
    writer.writeLong(session.getNumber());
    writer.writeShort(Fields.toUnsignedShort(session.getNameBytes().size()));
    writer.writeBytes(session.getNameBytes());
    writer.writeLong(epoch);
    writer.writeLong(firstSequence);
    writer.writeInt(waitingCount);
  }
}
