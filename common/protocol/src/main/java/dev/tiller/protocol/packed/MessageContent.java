package dev.tiller.protocol.packed;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Header;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A message's headers and body as one range, which is copied unchanged from a request to a grant:
 * the header count (u16), the size of the headers (u16), each header's name and value (u16 size,
 * UTF-8), and the body.
 */
public record MessageContent(SharedBuffer bytes) {
  /** The offset of the first header, or of the body if there is none. */
  public static final int PREFIX_BYTES = 2 * Short.BYTES;

  /** Encodes content on the heap. */
  public static MessageContent encode(List<Header> headers, ByteString body) {
    int headerBytes = 0;
    for (Header header : headers) {
      headerBytes += 2 * Short.BYTES + header.getNameBytes().size() + header.getValueBytes().size();
    }
    byte[] encoded = new byte[PREFIX_BYTES + headerBytes + body.size()];
    if (!headers.isEmpty()) {
      ByteBuffer output = ByteBuffer.wrap(encoded);
      output.putShort((short) headers.size()).putShort(Fields.toUnsignedShort(headerBytes));
      for (Header header : headers) {
        putText(output, header.getNameBytes());
        putText(output, header.getValueBytes());
      }
    }
    body.copyTo(encoded, PREFIX_BYTES + headerBytes);
    return new MessageContent(SharedBuffer.wrap(encoded));
  }

  /** Reads the size (i32) and the content, and checks its headers. */
  public static MessageContent readFrom(BufferReader reader) {
    MessageContent content = new MessageContent(reader.readSlice(reader.readInt()));
    if (content.bytes.getLength() < PREFIX_BYTES) {
      throw new MalformedBufferException("a message's content has no header count");
    }
    if (content.bytes.getInt(0) != 0) {
      content.checkHeaders();
    }
    return content;
  }

  /** Inverts {@link #readFrom}. */
  public void writeTo(BufferWriter writer) {
    writer.writeInt(bytes.getLength());
    writer.writeBytes(bytes);
  }

  /** Returns the number of bytes that {@link #writeTo} writes. */
  public int getSizeBytes() {
    return Integer.BYTES + bytes.getLength();
  }

  public int getHeaderCount() {
    return Short.toUnsignedInt(bytes.getShort(0));
  }

  /** Returns the size of the headers' names and values. */
  public int getHeaderTextBytes() {
    return getBodyOffset() - PREFIX_BYTES - 2 * Short.BYTES * getHeaderCount();
  }

  public int getBodyBytes() {
    return bytes.getLength() - getBodyOffset();
  }

  public SharedBuffer getBody() {
    int offset = getBodyOffset();
    return bytes.slice(offset, bytes.getLength() - offset);
  }

  public List<Header> copyHeaders() {
    List<Header> headers = new ArrayList<>(getHeaderCount());
    for (BufferReader reader = openHeaders(); reader.hasRemaining(); ) {
      headers.add(
          Header.newBuilder()
              .setName(Fields.readText(reader))
              .setValue(Fields.readText(reader))
              .build());
    }
    return headers;
  }

  private void checkHeaders() {
    if (getBodyBytes() < 0) {
      throw new MalformedBufferException("a message's headers exceed its content");
    }
    BufferReader reader = openHeaders();
    for (int count = 2 * getHeaderCount(); count > 0; count--) {
      Fields.checkText(Fields.readShortSlice(reader));
    }
    if (reader.hasRemaining()) {
      throw new MalformedBufferException("a message has more headers than its header count");
    }
  }

  private BufferReader openHeaders() {
    return new BufferReader().reset(bytes, PREFIX_BYTES, getBodyOffset() - PREFIX_BYTES);
  }

  private int getBodyOffset() {
    return PREFIX_BYTES + Short.toUnsignedInt(bytes.getShort(Short.BYTES));
  }

  private static void putText(ByteBuffer output, ByteString text) {
    text.copyTo(output.putShort((short) text.size()));
  }
}
