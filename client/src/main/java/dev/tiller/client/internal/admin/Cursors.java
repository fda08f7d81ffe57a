package dev.tiller.client.internal.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Converts between a cursor and the text with which a caller continues a request. */
final class Cursors {
  private Cursors() {}

  static String formatCursor(AdminCursor cursor, BodyCase requestType) {
    byte[] bytes = cursor.toBuilder().setRequestType(requestType.getNumber()).build().toByteArray();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Throws if {@code text} is malformed, or belongs to another queue or request type. */
  static AdminCursor parseCursor(String text, int queueId, BodyCase requestType) {
    AdminCursor cursor = decodeCursor(text);
    if (cursor == null || RouteKeys.getQueueId(cursor.getRouteKey()) != queueId) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "the cursor is not from a reply about this queue");
    }
    if (cursor.getRequestType() != 0 && cursor.getRequestType() != requestType.getNumber()) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "the cursor is from another kind of request");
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
