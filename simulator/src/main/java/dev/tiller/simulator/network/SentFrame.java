package dev.tiller.simulator.network;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RequestFrame;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ResponseFrame;
import dev.tiller.replication.format.PeerFrame;
import dev.tiller.transport.Frames;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.UncheckedIOException;
import java.util.List;

/** A copy on the heap of a frame in transit, with the format that its connection implies. */
record SentFrame(Kind kind, ByteString bytes) {
  enum Kind {
    HELLO,
    REQUESTS,
    RESPONSES,
    REPLICATION
  }

  static SentFrame copyParts(Kind kind, List<SharedBuffer> parts) {
    return new SentFrame(
        kind, ByteString.copyFrom(parts.stream().map(SharedBuffer::copyToByteString).toList()));
  }

  /** Returns the kind of the sender's next frame. */
  Kind getNextKind() {
    if (kind != Kind.HELLO) {
      return kind;
    }
    return parseMessage(Hello.parser()).hasReplication() ? Kind.REPLICATION : Kind.REQUESTS;
  }

  /** Returns a copy that the caller must release. */
  SharedBuffer copyToBuffer() {
    SharedBuffer buffer = SharedBuffer.allocate(bytes.size());
    bytes.copyTo(buffer.asByteBuffer(0, bytes.size()));
    return buffer;
  }

  List<Request> parseRequests() {
    return kind == Kind.REQUESTS
        ? parseMessage(RequestFrame.parser()).getRequestsList()
        : List.of();
  }

  List<Response> parseResponses() {
    return kind == Kind.RESPONSES
        ? parseMessage(ResponseFrame.parser()).getResponsesList()
        : List.of();
  }

  String describeContent() {
    Object content =
        switch (kind) {
          case HELLO -> parseMessage(Hello.parser());
          case REQUESTS -> parseRequests();
          case RESPONSES -> parseMessage(ResponseFrame.parser());
          case REPLICATION -> parseMessage(PeerFrame.parser());
        };
    return content.toString().replaceAll("\\s+", " ");
  }

  private <T> T parseMessage(Parser<T> parser) {
    try {
      return Frames.parseAliased(parser, bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
