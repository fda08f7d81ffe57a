package dev.tiller.queue.runtime;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.shard.RowKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Encodes and decodes row values. A row with a message body is a 4-byte header length, the header
 * and the body, so that neither direction copies the body. A row that does not parse is fatal.
 */
public final class RowCodec {
  private RowCodec() {}

  /** Parses a row without a body. */
  public static <T> T parseRow(Parser<T> parser, ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("malformed row of " + value.size() + " bytes", exception);
    }
  }

  /** Encodes a row with a body. */
  public static ByteString encodeRow(MessageLite header, ByteString body) {
    int headerBytes = header.getSerializedSize();
    byte[] prefix = ByteBuffer.allocate(Integer.BYTES + headerBytes).putInt(headerBytes).array();
    try {
      header.writeTo(CodedOutputStream.newInstance(prefix, Integer.BYTES, headerBytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return UnsafeByteOperations.unsafeWrap(prefix).concat(body);
  }

  /** Parses the header of a row with a body. */
  public static <T> T parseHeader(Parser<T> parser, ByteString value) {
    return parseRow(parser, value.substring(Integer.BYTES, getBodyOffset(value)));
  }

  /** Returns the body of a row, as a slice of it. */
  public static ByteString getBody(ByteString value) {
    return value.substring(getBodyOffset(value));
  }

  /** Returns a copy of {@code record} whose message has another body. */
  public static TransferRecord replaceBody(TransferRecord record, ByteString body) {
    return record.toBuilder().setMessage(record.getMessage().toBuilder().setBody(body)).build();
  }

  /** Returns a copy of {@code key} that does not keep a request's frame reachable. */
  public static RowKey copyKey(RowKey key) {
    return new RowKey(
        key.table(), key.routeKey(), UnsafeByteOperations.unsafeWrap(key.suffix().toByteArray()));
  }

  private static int getBodyOffset(ByteString value) {
    return Integer.BYTES
        + Ints.fromBytes(value.byteAt(0), value.byteAt(1), value.byteAt(2), value.byteAt(3));
  }
}
