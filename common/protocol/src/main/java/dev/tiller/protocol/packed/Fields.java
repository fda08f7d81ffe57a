package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/** The field encodings that several packed types share. */
final class Fields {
  private static final int ABSENT_SIZE = -1;

  private Fields() {}

  static short toUnsignedShort(int sizeBytes) {
    if (sizeBytes >>> Short.SIZE != 0) {
      throw new IllegalArgumentException("sizeBytes is " + sizeBytes + " but must fit 16 bits");
    }
    return (short) sizeBytes;
  }

  /** Sets the size (i32) at {@code sizeOffset} to the number of bytes that follow it. */
  static void setSize(BufferWriter writer, int sizeOffset) {
    writer.setInt(sizeOffset, writer.getPosition() - sizeOffset - Integer.BYTES);
  }

  static boolean readBoolean(BufferReader reader) {
    int value = reader.readUnsignedByte();
    if (value > 1) {
      throw new MalformedBufferException("a boolean is " + value + " but must be 0 or 1");
    }
    return value == 1;
  }

  static void writeBoolean(BufferWriter writer, boolean value) {
    writer.writeByte(value ? 1 : 0);
  }

  /** Reads a size (u16) and that many bytes. */
  static SharedBuffer readShortSlice(BufferReader reader) {
    return reader.readSlice(reader.readUnsignedShort());
  }

  static void writeShortSlice(BufferWriter writer, SharedBuffer slice) {
    writer.writeShort(toUnsignedShort(slice.getLength()));
    writer.writeBytes(slice);
  }

  /** Reads a size (i32) and that many bytes, or returns null for the size -1. */
  static @Nullable SharedBuffer readOptionalSlice(BufferReader reader) {
    int sizeBytes = reader.readInt();
    return sizeBytes == ABSENT_SIZE ? null : reader.readSlice(sizeBytes);
  }

  static void writeOptionalSlice(BufferWriter writer, @Nullable SharedBuffer slice) {
    if (slice == null) {
      writer.writeInt(ABSENT_SIZE);
    } else {
      writer.writeInt(slice.getLength());
      writer.writeBytes(slice);
    }
  }

  /** Reads a size (u16) and that many bytes of UTF-8. */
  static String readText(BufferReader reader) {
    SharedBuffer text = readShortSlice(reader);
    checkText(text);
    return text.copyToByteString().toStringUtf8();
  }

  /** Checks that {@code text} is UTF-8, without a copy if it is ASCII. */
  static void checkText(SharedBuffer text) {
    int signBits = 0;
    for (int index = 0; index < text.getLength(); index++) {
      signBits |= text.getByte(index);
    }
    if (signBits < 0 && !text.copyToByteString().isValidUtf8()) {
      throw new MalformedBufferException("a string is not valid UTF-8");
    }
  }
}
