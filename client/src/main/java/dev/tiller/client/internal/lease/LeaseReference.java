package dev.tiller.client.internal.lease;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.Nack;
import java.nio.ByteBuffer;
import java.util.Base64;

/** The lease on message {@code index} of a grant. */
public record LeaseReference(LeaseHandle handle, int index) {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Byte.BYTES + Short.BYTES;

  /** Above the length of a lease with the longest key. */
  private static final int MAX_TEXT_LENGTH = 2 * Limits.MAX_KEY_BYTES;

  /**
   * Inverts {@link #encodeText}, or throws {@link TillerException}. Brokers check the signature.
   */
  public static LeaseReference decodeText(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw createMalformed();
    }
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
      if (bytes.remaining() < HEADER_BYTES || bytes.get() != FORMAT_VERSION) {
        throw createMalformed();
      }
      int index = Short.toUnsignedInt(bytes.getShort());
      LeaseHandle handle = LeaseHandle.parseFrom(bytes);
      long routeKey = handle.getRouteKey();
      if (index >= handle.getTokenCount() || routeKey < 0 || routeKey == RouteKeys.END_KEY) {
        throw createMalformed();
      }
      return new LeaseReference(handle, index);
    } catch (IllegalArgumentException | InvalidProtocolBufferException exception) {
      throw createMalformed();
    }
  }

  /** Returns URL-safe text: base64url of a version byte, a 16-bit index and the handle. */
  public String encodeText() {
    byte[] bytes = new byte[HEADER_BYTES + handle.getSerializedSize()];
    ByteBuffer.wrap(bytes).put(FORMAT_VERSION).putShort((short) index).put(handle.toByteArray());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Starts a nack that counts as a failed attempt. */
  public Nack.Builder createNack(String error) {
    int endIndex = Math.min(error.length(), Limits.MAX_ERROR_LENGTH);
    if (endIndex > 0 && Character.isHighSurrogate(error.charAt(endIndex - 1))) {
      endIndex--;
    }
    return Nack.newBuilder()
        .setLease(handle)
        .setIndex(index)
        .setError(error.substring(0, endIndex));
  }

  /** Starts a nack that returns the message without counting an attempt. */
  public Nack.Builder createReturn() {
    return createNack("").setUnattempted(true);
  }

  /** Starts a nack that makes the key wait for {@code delayMs} without counting an attempt. */
  public Nack.Builder createDeferral(int delayMs) {
    return createNack("").setAction(Nack.Action.DEFER).setDelayMs(delayMs);
  }

  private static TillerException createMalformed() {
    return new TillerException(
        ErrorCode.INVALID_REQUEST, "lease is malformed; pass the value of a delivery unchanged");
  }
}
