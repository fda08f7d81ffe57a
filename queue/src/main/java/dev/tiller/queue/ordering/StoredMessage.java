package dev.tiller.queue.ordering;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.DeliveredMessage;
import dev.tiller.protocol.wire.MessageOrigin;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.runtime.RowCodec;

/** A message in its key's order. {@code body} may be a slice of a frame. */
public record StoredMessage(MessageRow header, ByteString body) {
  static StoredMessage parseRow(ByteString value) {
    return new StoredMessage(
        RowCodec.parseHeader(MessageRow.parser(), value), RowCodec.getBody(value));
  }

  /** Returns the shard's counter at the time when the message joined this key. */
  public long getArrivalNumber() {
    return header.getArrivalNumber() != 0 ? header.getArrivalNumber() : header.getNumber();
  }

  /** Returns a copy of a message of {@code entry} that keeps its ID when it is stored again. */
  public OutgoingMessage toOutgoingMessage(KeyEntry entry) {
    return OutgoingMessage.newBuilder()
        .setRouteKey(entry.routeKey)
        .setKey(entry.isUnkeyed() ? ByteString.EMPTY : entry.wrapKey())
        .setBody(body)
        .addAllHeaders(header.getHeadersList())
        .setOrigin(
            MessageOrigin.newBuilder()
                .setShardId(header.getOriginShardId())
                .setNumber(header.getNumber()))
        .build();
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
