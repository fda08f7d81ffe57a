package dev.tiller.client.internal;

import com.google.protobuf.ByteString;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.OutgoingMessage;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * A validated, immutable copy of an application's message whose queue is not yet resolved.
 *
 * @param content everything except the route key
 */
public record StagedMessage(String queue, OutgoingMessage content) {
  /** The route key, and the tag and length in the enclosing request. */
  private static final int ENVELOPE_BYTES = 16;

  /** Copies a message on the application's thread, or throws {@link TillerException}. */
  public static StagedMessage copyOf(Message message) {
    OutgoingMessage.Builder content =
        OutgoingMessage.newBuilder()
            .setBody(ByteString.copyFrom(message.body()))
            .setDelayMs(TimeUnit.MILLISECONDS.convert(message.delay()));
    String key = message.key();
    if (key != null) {
      content.setKey(encodeKey(key));
    }
    message
        .headers()
        .forEach(
            (name, value) -> content.addHeaders(Header.newBuilder().setName(name).setValue(value)));
    Errors.throwIfRefused(Validation.checkContent(content));
    return new StagedMessage(message.queue(), content.build());
  }

  /** Encodes an ordering key. An empty one is refused, because on the wire it means no key. */
  public static ByteString encodeKey(String key) {
    if (key.isEmpty()) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "key must not be empty; an unkeyed message has a null key");
    }
    ByteString encoded = ByteString.copyFromUtf8(key);
    // Encoding replaces an unpaired surrogate by "?", so two keys would share one state.
    if (!encoded.toStringUtf8().equals(key)) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "key has an unpaired surrogate, which is not Unicode text");
    }
    return encoded;
  }

  /** Returns an upper bound on the bytes that the message adds to a request. */
  public int getEncodedBytes() {
    return content.getSerializedSize() + ENVELOPE_BYTES;
  }

  /** Returns a copy of {@code failure} that names this message's queue and key. */
  public TillerException describeFailure(TillerException failure) {
    return failure.withSubject(
        queue, content.getKey().isEmpty() ? null : content.getKey().toStringUtf8(), null);
  }

  /** Returns the message with its route key. */
  public OutgoingMessage toOutgoingMessage(int queueId, RandomGenerator random) {
    long routeKey =
        content.getKey().isEmpty()
            ? RouteKeys.ofHash(queueId, random.nextInt())
            : RouteKeys.ofKey(queueId, content.getKey());
    return content.toBuilder().setRouteKey(routeKey).build();
  }
}
