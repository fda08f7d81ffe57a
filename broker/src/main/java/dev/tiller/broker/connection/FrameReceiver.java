package dev.tiller.broker.connection;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;

/** Receives what follows the Hello of an accepted connection, on the connection's loop. */
public interface FrameReceiver {
  /** Handles a frame. A malformed frame closes the connection. */
  void onFrame(ByteString frame) throws InvalidProtocolBufferException;

  /** Reports the end of the connection. */
  void onClosed();
}
