package dev.tiller.transport;

import com.google.protobuf.MessageLite;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;

/**
 * An ordered, reliable stream of frames. A frame is lost only together with all later frames. Every
 * method except {@link #getLoop} must be called on the connection's loop.
 */
public interface Connection {
  /** The largest frame that any connection carries. */
  int MAX_FRAME_BYTES = 64 << 20;

  /** Returns the loop that owns this connection. */
  EventLoop getLoop();

  /** Returns the peer's IP address, or the empty string if there is none. */
  default String getRemoteHost() {
    return "";
  }

  /**
   * Writes one frame that consists of {@code parts}, or buffers it while connecting. Does nothing
   * on a closed connection. The list and the parts are borrowed, and their bytes must not change
   * any more.
   */
  void send(List<SharedBuffer> parts);

  /** Writes a frame of one borrowed part. */
  default void send(SharedBuffer frame) {
    send(List.of(frame));
  }

  /** Writes the encoding of {@code message} as a frame. */
  default void send(MessageLite message) {
    BufferWriter writer = new BufferWriter();
    writer.writeMessage(message);
    send(writer.getWritten());
    writer.discard();
  }

  /** Returns false while so much is buffered that the caller should stop sending. */
  boolean isWritable();

  /**
   * Makes an established connection unwritable while more than {@code maxBytes} wait for its
   * socket. An implementation without such a buffer ignores it.
   */
  default void setMaxWritableBytes(int maxBytes) {}

  /** Sets the size above which an incoming frame closes the connection. */
  void setMaxIncomingFrameBytes(int maxBytes);

  /**
   * Charges incomplete incoming frames to {@code inputPool} and unsent frames to {@code
   * outputPool}. The connection stops reading while the former has no room. It closes if the latter
   * has none, or if the peer is slow while others need its memory. Call it at most once, and not
   * with {@link #moveToLoop}. An implementation without such buffers ignores it.
   */
  default void limitBuffers(MemoryPool inputPool, MemoryPool outputPool) {}

  /**
   * Asks that {@code targetLoop}, a loop of the same network, own this connection after the current
   * task. It is only an optimization, which an implementation may ignore.
   */
  default void moveToLoop(EventLoop targetLoop) {}

  /** Stops counting an accepted connection against its listener's limit, if there is one. */
  default void exemptFromAcceptLimit() {}

  /** Closes after the frames already written. The handler's {@code onClosed} runs later. */
  void close();
}
