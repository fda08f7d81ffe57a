package dev.tiller.queue.ordering;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.DeliveredMessage;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.runtime.RowCodec;

/** A message in its key's order. {@code body} may be a slice of a frame. */
public record StoredMessage(MessageRow header, ByteString body) {
  static StoredMessage parseRow(ByteString value) {
    return new StoredMessage(
        RowCodec.parseHeader(MessageRow.parser(), value), RowCodec.getBody(value));
  }

  /** Returns the message as a worker receives it. */
  public DeliveredMessage toDeliveredMessage() {
    DeliveredMessage.Builder message =
        DeliveredMessage.newBuilder()
            .setOriginShardId(header.getOriginShardId())
            .setNumber(header.getNumber())
            .setStoredAtMs(header.getStoredAtMs())
            .setBody(body);
    if (header.getHeadersCount() > 0) {
      message.addAllHeaders(header.getHeadersList());
    }
    return message.build();
  }
}
