package dev.tiller.broker.connection;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.transport.buffer.SharedBuffer;

/** Receives what follows the Hello of an accepted connection, on the connection's loop. */
public interface FrameReceiver {
  /** Handles a frame. A malformed frame closes the connection. */
  void onFrame(SharedBuffer frame) throws InvalidProtocolBufferException;

  /** Reports that part of a frame has arrived. */
  default void onPartialFrame() {}

  /** Reports, at intervals, that a frame is slow but still arriving. */
  default void onSlowFrame() {}

  /** Reports the end of the connection. */
  void onClosed();
}
