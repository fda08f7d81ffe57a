package dev.tiller.simulator.network;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.packed.ResponseReader;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Response;
import dev.tiller.replication.peer.PeerFrame;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.Frames;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** A copy on the heap of a frame in transit, with the format that its connection implies. */
record SentFrame(Kind kind, ByteString bytes) {
  enum Kind {
    HELLO,
    REQUESTS,
    RESPONSES,
    REPLICATION
  }

  /** Requests that are sent {@code delayMs} late. */
  record DelayedPart(int delayMs, SentFrame frame) {}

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

  /** Returns a reader of the frame's requests, of which other kinds have none. */
  RequestReader readRequests() {
    return new RequestReader(
        kind == Kind.REQUESTS ? SharedBuffer.copyOf(bytes) : SharedBuffer.EMPTY);
  }

  /** Groups the frame's requests by the result of {@code delayFunction}, in their order. */
  List<DelayedPart> splitByDelay(ToIntFunction<RequestBody> delayFunction) {
    Map<Integer, BufferWriter> writersByDelayMs = new TreeMap<>();
    for (RequestReader reader = readRequests(); reader.readHeader(); ) {
      FrameItems.writeRequest(
          writersByDelayMs.computeIfAbsent(
              delayFunction.applyAsInt(reader.decodeBody()), unused -> new BufferWriter()),
          reader.getRequestId(),
          reader.getShardId(),
          reader.getEncodedBody(),
          reader.getFrameIntervalMs());
    }
    List<DelayedPart> parts = new ArrayList<>();
    writersByDelayMs.forEach(
        (delayMs, writer) -> {
          parts.add(new DelayedPart(delayMs, copyParts(kind, List.of(writer.getWritten()))));
          writer.discard();
        });
    return parts;
  }

  /** Returns the IDs and the decoded bodies of the frame's requests or responses, in order. */
  List<Object> decodeItems() {
    List<Object> items = new ArrayList<>();
    for (RequestReader reader = readRequests(); reader.readHeader(); ) {
      Collections.addAll(items, reader.getRequestId(), reader.getShardId(), reader.decodeBody());
    }
    if (kind == Kind.RESPONSES) {
      decodeResponses(SharedBuffer.copyOf(bytes), items);
    }
    return items;
  }

  private static void decodeResponses(SharedBuffer frame, List<Object> items) {
    ConnectionStatus connectionStatus = ResponseReader.readStatus(frame);
    if (connectionStatus != null) {
      items.add(connectionStatus);
      return;
    }
    ResponseReader.readResponses(
        frame,
        new ResponseReader.Listener() {
          @Override
          public void onResponse(long requestId, Response response) {
            Collections.addAll(items, requestId, response);
          }

          @Override
          public void onDeliveries(
              long requestId, SubscriptionStatus status, List<GrantView> grants) {
            Collections.addAll(items, requestId, status);
            items.addAll(grants);
          }
        });
  }

  PeerFrame decodePeerFrame() {
    return PeerFrame.decodeFrame(SharedBuffer.copyOf(bytes));
  }

  String describeContent() {
    Object content =
        switch (kind) {
          case HELLO -> parseMessage(Hello.parser());
          case REQUESTS, RESPONSES -> decodeItems();
          case REPLICATION -> decodePeerFrame();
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
