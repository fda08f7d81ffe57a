package dev.tiller.protocol;

import dev.tiller.protocol.wire.DeliveredMessage;
import dev.tiller.protocol.wire.Grant;

/** The size that {@code Subscribe.max_bytes} bounds. Each delivery repeats its key and state. */
public final class DeliverySize {
  private DeliverySize() {}

  /** Measures one message whose key and state have {@code sharedBytes} together. */
  public static long measureMessage(DeliveredMessage message, int sharedBytes) {
    return (long) message.getHeadersCount() * DecodedSize.HEADER_BYTES
        + message.getSerializedSize()
        + sharedBytes;
  }

  /** Returns the sum of {@link #measureMessage} over a run. */
  public static long measureGrant(Grant grant) {
    int sharedBytes = grant.getLease().getKey().size() + grant.getState().size();
    return grant.getMessagesList().stream()
        .mapToLong(message -> measureMessage(message, sharedBytes))
        .sum();
  }
}
