package dev.tiller.client.internal.lease;

import dev.tiller.client.Delivery;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.wire.Header;
import dev.tiller.transport.buffer.SharedBuffer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A view of one message of a grant. It decodes a field only when asked for it. Immutable. */
public final class GrantedMessage implements Delivery {
  private final String queue;
  private final GrantView grant;
  private final int index;

  /** Creates a view of message {@code index}. */
  public GrantedMessage(String queue, GrantView grant, int index) {
    this.queue = queue;
    this.grant = grant;
    this.index = index;
  }

  /** Returns the text form of a message ID. */
  public static String formatMessageId(int originShardId, long number) {
    return Integer.toUnsignedString(originShardId) + "-" + Long.toUnsignedString(number);
  }

  /** Returns headers as an unmodifiable map in their order. */
  public static Map<String, String> toHeaderMap(List<Header> headers) {
    Map<String, String> map = new LinkedHashMap<>();
    headers.forEach(header -> map.put(header.getName(), header.getValue()));
    return Collections.unmodifiableMap(map);
  }

  /** Returns the shard that first stored the message. */
  public int getOriginShardId() {
    return getMessage().originShardId();
  }

  @Override
  public String queue() {
    return queue;
  }

  @Override
  public @Nullable String key() {
    return grant.lease().unkeyed() ? null : grant.lease().key().copyToByteString().toStringUtf8();
  }

  @Override
  public byte[] body() {
    SharedBuffer body = getMessage().content().getBody();
    return body.copyToArray(0, body.getLength());
  }

  @Override
  public ByteBuffer bodyBuffer() {
    SharedBuffer body = getMessage().content().getBody();
    return body.asByteBuffer(0, body.getLength()).asReadOnlyBuffer();
  }

  @Override
  public Map<String, String> headers() {
    return toHeaderMap(getMessage().content().copyHeaders());
  }

  @Override
  public String messageId() {
    GrantView.Message message = getMessage();
    return formatMessageId(message.originShardId(), message.number());
  }

  @Override
  public long fencingToken() {
    return grant.lease().firstToken() + index;
  }

  @Override
  public int attempt() {
    return index == 0 ? grant.attempt() : 1;
  }

  @Override
  public Instant storedAt() {
    return Instant.ofEpochMilli(getMessage().storedAtMs());
  }

  @Override
  public @Nullable String timerName() {
    return index == 0 && !grant.timerName().isEmpty() ? grant.timerName() : null;
  }

  @Override
  public String lease() {
    return new LeaseReference(grant.lease().toHandle(), index).encodeText();
  }

  @Override
  public Duration leaseDuration() {
    return Duration.ofMillis(grant.leaseMs());
  }

  @Override
  public boolean isolated() {
    return grant.isolated();
  }

  @Override
  public byte @Nullable [] state() {
    SharedBuffer state = grant.state();
    return state == null ? null : state.copyToArray(0, state.getLength());
  }

  @Override
  public String toString() {
    return "message " + messageId() + " of queue " + queue + ", attempt " + attempt();
  }

  private GrantView.Message getMessage() {
    return grant.messages().get(index);
  }
}
