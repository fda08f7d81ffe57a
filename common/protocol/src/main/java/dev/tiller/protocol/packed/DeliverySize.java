package dev.tiller.protocol.packed;

import dev.tiller.protocol.DecodedSize;

/** The size that {@code Subscribe.max_bytes} bounds. Each delivery repeats its key and state. */
public final class DeliverySize {
  /** The message ID and the time of storage. */
  private static final int IDENTITY_BYTES = 20;

  private DeliverySize() {}

  /** Measures one message whose key and state have {@code sharedBytes} together. */
  public static long measureMessage(MessageContent content, int sharedBytes) {
    return (long) content.getHeaderCount() * DecodedSize.HEADER_BYTES
        + IDENTITY_BYTES
        + content.getSizeBytes()
        + sharedBytes;
  }

  /** Returns the sum of {@link #measureMessage} over a run. */
  public static long measureGrant(GrantView grant) {
    int sharedBytes = grant.lease().key().getLength() + grant.getStateBytes();
    return grant.messages().stream()
        .mapToLong(message -> measureMessage(message.content(), sharedBytes))
        .sum();
  }
}
