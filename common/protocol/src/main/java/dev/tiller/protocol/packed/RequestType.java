package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.function.Function;

/** The encodings of requests. A frame identifies one by its ordinal. */
public enum RequestType {
  PROTOBUF(false, ProtobufRequest::readFrom),
  SEND(true, SendView::readFrom),
  COMMIT(true, CommitView::readFrom),
  UPDATE_SUBSCRIPTION(false, SubscriptionUpdate::readFrom),
  FORWARDED(false, ForwardedRequest::readFrom),
  STORE_RECORDS(true, TransferView::readFrom);

  private static final RequestType[] VALUES = values();

  private final boolean hasMessages;

  @SuppressWarnings("ImmutableEnumChecker") // It refers to a static method.
  private final Function<BufferReader, RequestBody> decoder;

  RequestType(boolean hasMessages, Function<BufferReader, RequestBody> decoder) {
    this.hasMessages = hasMessages;
    this.decoder = decoder;
  }

  static RequestType readFrom(BufferReader reader) {
    int code = reader.readUnsignedByte();
    if (code >= VALUES.length) {
      throw new MalformedBufferException("request type " + code + " is unknown");
    }
    return VALUES[code];
  }

  /** Returns whether the body starts with a message count, which bounds its decoded size. */
  public boolean hasMessages() {
    return hasMessages;
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the protocol.
  int getCode() {
    return ordinal();
  }

  RequestBody readBody(BufferReader reader) {
    return decoder.apply(reader);
  }
}
