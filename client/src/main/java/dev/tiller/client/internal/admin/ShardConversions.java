package dev.tiller.client.internal.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.ProducerInfo;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.client.admin.StoredState;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.lease.GrantedMessage;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.DeliveredMessage;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.PeekedMessage;
import dev.tiller.protocol.wire.ProducerDescription;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.StateEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Converts the administrative responses of queue shards to the API's types. */
final class ShardConversions {
  private record PeekedView(PeekedMessage peeked) implements StoredMessage {
    @Override
    public @Nullable String key() {
      return peeked.getKey().isEmpty() ? null : peeked.getKey().toStringUtf8();
    }

    @Override
    public byte[] body() {
      return peeked.getMessage().getBody().toByteArray();
    }

    @Override
    public Map<String, String> headers() {
      return GrantedMessage.toHeaderMap(peeked.getMessage().getHeadersList());
    }

    @Override
    public String messageId() {
      DeliveredMessage message = peeked.getMessage();
      return GrantedMessage.formatMessageId(message.getOriginShardId(), message.getNumber());
    }

    @Override
    public Instant storedAt() {
      return Instant.ofEpochMilli(peeked.getMessage().getStoredAtMs());
    }
  }

  private ShardConversions() {}

  static StoredMessage toStoredMessage(PeekedMessage peeked) {
    return new PeekedView(peeked);
  }

  static QueueStats sumStats(List<ShardQueueStats> parts) {
    long leasedCount = sumCounts(parts, ShardQueueStats::getLeasedCount);
    long oldestAgeMs = findMaximum(parts, ShardQueueStats::getOldestAgeMs);
    long exactAgeMs =
        findMaximum(parts, part -> part.getOldestAgeUpperBound() ? 0 : part.getOldestAgeMs());
    return new QueueStats(
        sumCounts(parts, ShardQueueStats::getReadyCount),
        leasedCount,
        sumCounts(parts, ShardQueueStats::getDelayedCount),
        sumCounts(parts, ShardQueueStats::getParkedKeyCount),
        sumCounts(parts, ShardQueueStats::getStoredTotal),
        sumCounts(parts, ShardQueueStats::getCommittedTotal),
        sumCounts(parts, ShardQueueStats::getFailedAttemptTotal),
        Duration.ofMillis(oldestAgeMs),
        // A new leader knows a polling worker's leases before it sees the worker.
        (int)
            Math.max(Long.signum(leasedCount), findMaximum(parts, ShardQueueStats::getWorkerCount)),
        Duration.ofMillis(findMaximum(parts, ShardQueueStats::getOutboxLagMs)),
        exactAgeMs == oldestAgeMs,
        sumCounts(parts, ShardConversions::estimateDeliverableKeys),
        parts.stream().allMatch(ShardQueueStats::getDeliverableKeyCountExact),
        sumCounts(parts, ShardQueueStats::getExpiredTotal));
  }

  /**
   * A broker of release 0.3 has no such count. All its ready messages may have one key, and 0 would
   * stop a queue's workers.
   */
  private static long estimateDeliverableKeys(ShardQueueStats part) {
    return part.hasDeliverableKeyCount()
        ? part.getDeliverableKeyCount()
        : Long.signum(part.getReadyCount());
  }

  static KeyInfo toKeyInfo(KeyDescription key) {
    KeyDescription head =
        KeyDescription.newBuilder()
            .setRouteKey(key.getRouteKey())
            .setKey(key.getKey())
            .setUnkeyed(key.getUnkeyed())
            .setHeadNumber(key.getHeadArrivalNumber())
            .setFailureNumber(key.getFailureNumber())
            .build();
    return new KeyInfo(
        key.getUnkeyed() ? null : key.getKey().toStringUtf8(),
        KeyInfo.Status.valueOf(key.getStatus().name().replace("KEY_STATUS_", "")),
        key.getMessageCount(),
        key.getMessageCount() == 0
            ? ""
            : GrantedMessage.formatMessageId(key.getHeadOriginShardId(), key.getHeadNumber()),
        Base64.getUrlEncoder().withoutPadding().encodeToString(head.toByteArray()),
        Duration.ofMillis(key.getHeadAgeMs()),
        key.getFailedAttempts(),
        key.getLastError(),
        key.getHolderWorkerId() == 0 ? "" : Long.toHexString(key.getHolderWorkerId()),
        key.getHolderPrincipal(),
        Duration.ofMillis(key.getLeaseAgeMs()),
        Duration.ofMillis(key.getRemainingMs()));
  }

  /** Parses {@link KeyInfo#headReference}, or throws {@link TillerException}. */
  static KeyDescription parseHeadReference(String headReference) {
    try {
      KeyDescription head = KeyDescription.parseFrom(Base64.getUrlDecoder().decode(headReference));
      Errors.throwIfRefused(
          Validation.checkRange(
              "the route key of head_reference", head.getRouteKey(), 1, RouteKeys.END_KEY - 1));
      return head;
    } catch (IllegalArgumentException | InvalidProtocolBufferException exception) {
      throw new TillerException(ErrorCode.INVALID_REQUEST, "head_reference is malformed");
    }
  }

  static ProducerInfo toProducerInfo(ProducerDescription producer) {
    return new ProducerInfo(
        producer.getName(),
        producer.getOwner(),
        producer.getEpoch(),
        producer.getNextSequence(),
        Instant.ofEpochMilli(producer.getLastUsedAtMs()));
  }

  /** The parts are read at different times, so their sum can be negative for a moment. */
  private static long sumCounts(
      List<ShardQueueStats> parts, ToLongFunction<ShardQueueStats> field) {
    return Math.max(0, parts.stream().mapToLong(field).sum());
  }

  private static long findMaximum(
      List<ShardQueueStats> parts, ToLongFunction<ShardQueueStats> field) {
    return parts.stream().mapToLong(field).max().orElse(0);
  }

  static StoredState toStoredState(StateEntry entry) {
    return new StoredState(entry.getKey().toStringUtf8(), entry.getState().toByteArray());
  }
}
