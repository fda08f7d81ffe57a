package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;

/**
 * Iterates over the requests of a frame: each is its type (u8), frame interval (u8), request ID
 * (i64), shard ID (i32), body size (i32) and body. Methods throw {@link MalformedBufferException}.
 */
public final class RequestReader {
  /** The size of a request without its body. */
  public static final int HEADER_BYTES = 2 + Long.BYTES + 2 * Integer.BYTES;

  private final BufferReader frameReader = new BufferReader();
  private final BufferReader bodyReader = new BufferReader();
  private RequestType type = RequestType.PROTOBUF;
  private int frameIntervalMs;
  private long requestId;
  private int shardId;
  private int bodyOffset;
  private int bodyBytes;

  public RequestReader(SharedBuffer frame) {
    frameReader.reset(frame);
  }

  /** Advances to the next request, or returns false if there is none. */
  public boolean readHeader() {
    if (!frameReader.hasRemaining()) {
      return false;
    }
    type = RequestType.readFrom(frameReader);
    frameIntervalMs = frameReader.readUnsignedByte();
    requestId = frameReader.readLong();
    shardId = frameReader.readInt();
    bodyBytes = frameReader.readInt();
    bodyOffset = frameReader.skipBytes(bodyBytes);
    return true;
  }

  public RequestType getType() {
    return type;
  }

  /** Returns the interval between the sender's small frames, which the responses may use too. */
  public int getFrameIntervalMs() {
    return frameIntervalMs;
  }

  /** Returns the ID, which is unique within the connection. 0 asks for no response. */
  public long getRequestId() {
    return requestId;
  }

  public int getShardId() {
    return shardId;
  }

  public int getBodyBytes() {
    return bodyBytes;
  }

  /** Returns the number of messages in the body, without decoding it. */
  public int getMessageCount() {
    return type.hasMessages() ? MessageView.readCount(openBody()) : 0;
  }

  /** Returns the body as a slice of the frame. */
  public EncodedRequest getEncodedBody() {
    return new EncodedRequest(type, frameReader.getBuffer().slice(bodyOffset, bodyBytes));
  }

  public RequestBody decodeBody() {
    RequestBody body = type.readBody(openBody());
    if (bodyReader.hasRemaining()) {
      throw new MalformedBufferException(
          bodyReader.getRemainingBytes() + " bytes follow the fields of a request of type " + type);
    }
    return body;
  }

  private BufferReader openBody() {
    return bodyReader.reset(frameReader.getBuffer(), bodyOffset, bodyBytes);
  }
}
