package dev.tiller.client.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.MessageOptions;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A validated, immutable copy of an application's message whose queue is not yet resolved.
 *
 * @param queue the catalog name of a queue or topic
 * @param content everything except the route key
 */
public record StagedMessage(String queue, MessageView content) {

  /** Copies a message on the application's thread, or throws {@link TillerException}. */
  public static StagedMessage copyOf(Message message) {
    String key = message.key();
    SharedBuffer encodedKey =
        key == null ? SharedBuffer.EMPTY : SharedBuffer.copyOf(encodeKey(key));
    List<Header> headers = new ArrayList<>(message.headers().size());
    long headerBytes = 0;
    for (Map.Entry<String, String> entry : message.headers().entrySet()) {
      Header header =
          Header.newBuilder()
              .setName(checkText("a header's name", entry.getKey()))
              .setValue(checkText("a header's value", entry.getValue()))
              .build();
      headerBytes += (long) header.getNameBytes().size() + header.getValueBytes().size();
      headers.add(header);
    }
    long delayMs = TimeUnit.MILLISECONDS.convert(message.delay());
    Errors.throwIfRefused(
        Validation.checkContent(
            message.body().length, encodedKey.getLength(), headers.size(), headerBytes, delayMs));
    MessageContent content =
        MessageContent.encode(headers, UnsafeByteOperations.unsafeWrap(message.body()));
    return new StagedMessage(
        getCatalogName(message),
        new MessageView(0, delayMs, encodedKey, content, createOptions(message)));
  }

  private static MessageOptions createOptions(Message message) {
    if (message.ttl().isZero()) {
      return MessageOptions.getDefaultInstance();
    }
    // Rounding down to 0 would remove the limit.
    long ttlMs = Math.max(1, Errors.toCheckedMs("ttl_ms", message.ttl(), Limits.MAX_TTL_MS));
    return MessageOptions.newBuilder().setTtlMs(ttlMs).build();
  }

  /** Returns the name under which a message's queue or topic is looked up. */
  public static String getCatalogName(Message message) {
    if (message.isTopic()) {
      return Topics.toCatalogName(message.queue());
    }
    if (Topics.isTopic(message.queue())) {
      Errors.throwIfRefused(Validation.checkName("queue", message.queue()));
    }
    return message.queue();
  }

  /** Encodes an ordering key. An empty one is refused, because on the wire it means no key. */
  public static ByteString encodeKey(String key) {
    if (key.isEmpty()) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "key must not be empty; an unkeyed message has a null key");
    }
    return ByteString.copyFromUtf8(checkText("key", key));
  }

  /** Encoding would replace an unpaired surrogate by "?", so two keys would share one state. */
  public static String checkText(String subject, @Nullable String text) {
    if (text == null) {
      throw new TillerException(ErrorCode.INVALID_REQUEST, subject + " must not be null");
    }
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        throw new TillerException(
            ErrorCode.INVALID_REQUEST,
            subject + " has an unpaired surrogate, which is not Unicode text");
      }
    }
    return text;
  }

  /** Returns the bytes that the message adds to a request. */
  public int getEncodedBytes() {
    return content.getSizeBytes();
  }

  /** Returns a copy of {@code failure} that names this message's queue and key. */
  public TillerException describeFailure(TillerException failure) {
    return failure.withSubject(
        queue, content.isUnkeyed() ? null : content.key().copyToByteString().toStringUtf8(), null);
  }

  /** Returns the message with its route key. */
  public MessageView toOutgoingMessage(int queueId, RandomGenerator random) {
    long routeKey =
        content.isUnkeyed()
            ? RouteKeys.ofHash(queueId, random.nextInt())
            : RouteKeys.ofKey(queueId, content.key());
    return content.withRouteKey(routeKey);
  }
}
