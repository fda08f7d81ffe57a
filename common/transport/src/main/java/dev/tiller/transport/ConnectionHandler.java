package dev.tiller.transport;

import dev.tiller.transport.buffer.SharedBuffer;

/** Receives a connection's events on its loop, never from inside a call to the connection. */
public interface ConnectionHandler {
  /** Borrows one frame, which pins less than twice its length, or 256 bytes. */
  void onFrame(SharedBuffer frame);

  /** Reports that bytes have arrived, after which a frame is still incomplete. */
  default void onPartialFrame() {}

  /** Reports a frame above the limit. The handler may send a last frame before the close. */
  default void onOversizedFrame(long frameBytes, int maxBytes) {}

  /** Reports a frame that gets no memory. The handler may send a last frame before the close. */
  default void onOverload(String reason) {}

  /** Reports, exactly once, that the connection ended or could not be established. */
  void onClosed(String reason);
}
