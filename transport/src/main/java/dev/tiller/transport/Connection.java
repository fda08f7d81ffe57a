package dev.tiller.transport;

import com.google.protobuf.MessageLite;

/**
 * An ordered, reliable stream of frames. A frame is lost only together with all later frames. Every
 * method except {@link #getLoop} must be called on the connection's loop.
 */
public interface Connection {
  /** The largest frame that any connection carries. */
  int MAX_FRAME_BYTES = 64 << 20;

  /** Returns the loop that owns this connection. */
  EventLoop getLoop();

  /** Writes one frame, or buffers it while connecting. Does nothing on a closed connection. */
  void send(MessageLite frame);

  /** Returns false while so much is buffered that the caller should stop sending. */
  boolean isWritable();

  /** Sets the size above which an incoming frame closes the connection. */
  void setMaxIncomingFrameBytes(int maxBytes);

  /**
   * Asks that {@code targetLoop}, a loop of the same network, own this connection after the current
   * task. It is only an optimization, which an implementation may ignore.
   */
  default void moveToLoop(EventLoop targetLoop) {}

  /** Closes after the frames already written. The handler's {@code onClosed} runs later. */
  void close();
}
