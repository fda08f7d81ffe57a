package dev.tiller.client.internal.lease;

import dev.tiller.client.Delivery;
import dev.tiller.protocol.wire.DeliveredMessage;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Header;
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
  private final Grant grant;
  private final int index;

  /** Creates a view of message {@code index}. */
  public GrantedMessage(String queue, Grant grant, int index) {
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
    return grant.getMessages(index).getOriginShardId();
  }

  @Override
  public String queue() {
    return queue;
  }

  @Override
  public @Nullable String key() {
    return grant.getLease().getUnkeyed() ? null : grant.getLease().getKey().toStringUtf8();
  }

  @Override
  public byte[] body() {
    return grant.getMessages(index).getBody().toByteArray();
  }

  @Override
  public ByteBuffer bodyBuffer() {
    return grant.getMessages(index).getBody().asReadOnlyByteBuffer().slice();
  }

  @Override
  public Map<String, String> headers() {
    return toHeaderMap(grant.getMessages(index).getHeadersList());
  }

  @Override
  public String messageId() {
    DeliveredMessage message = grant.getMessages(index);
    return formatMessageId(message.getOriginShardId(), message.getNumber());
  }

  @Override
  public long fencingToken() {
    return grant.getLease().getFirstToken() + index;
  }

  @Override
  public int attempt() {
    return index == 0 ? grant.getAttempt() : 1;
  }

  @Override
  public Instant storedAt() {
    return Instant.ofEpochMilli(grant.getMessages(index).getStoredAtMs());
  }

  @Override
  public String lease() {
    return new LeaseReference(grant.getLease(), index).encodeText();
  }

  @Override
  public Duration leaseDuration() {
    return Duration.ofMillis(grant.getLeaseMs());
  }

  @Override
  public boolean isolated() {
    return grant.getIsolated();
  }

  @Override
  public byte @Nullable [] state() {
    return grant.hasState() ? grant.getState().toByteArray() : null;
  }

  @Override
  public String toString() {
    return "message " + messageId() + " of queue " + queue + ", attempt " + attempt();
  }
}
