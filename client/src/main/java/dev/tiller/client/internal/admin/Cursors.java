package dev.tiller.client.internal.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.ShardAdminRequestOrBuilder;
import java.util.Base64;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Converts between a cursor and the text with which a caller continues a request. */
final class Cursors {
  private Cursors() {}

  /** Returns the {@code request_type} of a listing's cursors, which depends on its filter. */
  static int computeRequestType(ShardAdminRequestOrBuilder request) {
    ByteString key = request.getPeekMessages().getKey();
    int filter = 0;
    if (request.getListKeys().getStuckOnly() || !key.isEmpty()) {
      CRC32 keyChecksum = new CRC32();
      keyChecksum.update(key.asReadOnlyByteBuffer());
      filter = ((int) keyChecksum.getValue() << 1) | 1;
    }
    return (filter << Byte.SIZE) | request.getBodyCase().getNumber();
  }

  static String formatCursor(AdminCursor cursor, int requestType) {
    byte[] bytes = cursor.toBuilder().setRequestType(requestType).build().toByteArray();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Throws if {@code text} is malformed, or belongs to another queue or request type. */
  static AdminCursor parseCursor(String text, int queueId, int requestType) {
    AdminCursor cursor = decodeCursor(text);
    if (cursor == null || RouteKeys.getQueueId(cursor.getRouteKey()) != queueId) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "the cursor is not from a reply about this queue");
    }
    if (cursor.getRequestType() != 0 && cursor.getRequestType() != requestType) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST,
          "the cursor is from another kind of request or another filter");
    }
    return cursor.toBuilder().clearRequestType().build();
  }

  private static @Nullable AdminCursor decodeCursor(String text) {
    try {
      return AdminCursor.parseFrom(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | InvalidProtocolBufferException exception) {
      return null;
    }
  }
}
