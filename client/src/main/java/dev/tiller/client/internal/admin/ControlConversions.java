package dev.tiller.client.internal.admin;

import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.BrokerMetrics;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueuePage;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TokenInfo;
import dev.tiller.client.internal.Errors;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.wire.BrokerReport;
import dev.tiller.protocol.wire.BrokerRoute;
import dev.tiller.protocol.wire.ClusterReport;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.CreateToken;
import dev.tiller.protocol.wire.LocalReplica;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.QueueEntry;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardReport;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.protocol.wire.SplitShard;
import dev.tiller.protocol.wire.TokenEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Converts between the administrative API's types and the messages of the control plane. */
final class ControlConversions {
  private ControlConversions() {}

  /** Checks only that each value fits its unsigned field. The controller checks the rest. */
  static QueueChanges toChanges(QueueOptions options) {
    QueueChanges.Builder changes = QueueChanges.newBuilder();
    setDuration("lease_ms", options.leaseDuration(), changes::setLeaseMs);
    setDuration("retry_backoff_ms", options.retryBackoff(), changes::setRetryBackoffMs);
    setDuration("max_retry_backoff_ms", options.maxRetryBackoff(), changes::setMaxRetryBackoffMs);
    setDuration("max_hold_ms", options.maxHoldTime(), changes::setMaxHoldMs);
    if (options.maxAttempts() != null) {
      changes.setMaxAttempts(checkNotNegative("max_attempts", options.maxAttempts()));
    }
    if (options.maxDepth() != null) {
      changes.setMaxDepth(checkNotNegative("max_depth", options.maxDepth()));
    }
    if (options.expectedRate() != null) {
      changes.setExpectedSendsPerS(
          checkNotNegative("expected_sends_per_s", options.expectedRate()));
    }
    if (options.deadLetterQueue() != null) {
      changes.setDeadLetterQueue(options.deadLetterQueue());
    }
    if (options.stateTtl() != null) {
      changes.setStateTtlMs(Errors.toCheckedMs("state_ttl_ms", options.stateTtl(), Long.MAX_VALUE));
    }
    if (options.messageTtl() != null) {
      changes.setMessageTtlMs(
          Errors.toCheckedMs("message_ttl_ms", options.messageTtl(), Limits.MAX_TTL_MS));
    }
    if (options.maxDeliveryRate() != null) {
      changes.setMaxDeliveriesPerS(
          checkNotNegative("max_deliveries_per_s", options.maxDeliveryRate()));
    }
    if (options.idempotencyWindow() != null) {
      changes.setIdempotencyWindowMs(
          Errors.toCheckedMs("idempotency_window_ms", options.idempotencyWindow(), Long.MAX_VALUE));
    }
    if (options.deletionProtection() != null) {
      changes.setDeletionProtection(options.deletionProtection());
    }
    return changes.build();
  }

  /** Returns the feature level without which a controller may ignore some of {@code changes}. */
  static int getRequiredLevel(QueueChanges changes) {
    if (changes.getMessageTtlMs() != 0 || changes.getMaxDeliveriesPerS() != 0) {
      return FeatureLevel.V4;
    }
    return changes.hasIdempotencyWindowMs()
            && changes.getIdempotencyWindowMs() != IdempotentSends.DEFAULT_WINDOW_MS
        ? FeatureLevel.V4
        : FeatureLevel.V3;
  }

  static QueueInfo toQueueInfo(QueueEntry entry) {
    QueueSettings settings = entry.getQueue().getSettings();
    return new QueueInfo(
        entry.getQueue().getQueueId(),
        entry.getQueue().getName(),
        Duration.ofMillis(settings.getLeaseMs()),
        settings.getMaxAttempts(),
        Duration.ofMillis(settings.getRetryBackoffMs()),
        Duration.ofMillis(settings.getMaxRetryBackoffMs()),
        Duration.ofMillis(settings.getMaxHoldMs()),
        settings.getMaxDepth(),
        entry.getDeadLetterQueue().isEmpty() ? null : entry.getDeadLetterQueue(),
        entry.getExpectedSendsPerS(),
        Duration.ofMillis(settings.getStateTtlMs()),
        settings.getDeletionProtection(),
        Duration.ofMillis(IdempotentSends.getWindowMs(settings)),
        Duration.ofMillis(settings.getMessageTtlMs()),
        settings.getMaxDeliveriesPerS(),
        Instant.ofEpochMilli(entry.getCreatedAtMs()),
        entry.getShardCount(),
        entry.getCreated());
  }

  static QueuePage toQueuePage(ControllerResponse response) {
    var page = response.getQueuePage();
    return new QueuePage(
        page.getQueuesList().stream().map(ControlConversions::toQueueInfo).toList(),
        page.getNextPageAfter().isEmpty() ? null : page.getNextPageAfter(),
        page.hasMatchCount() ? page.getMatchCount() : null);
  }

  static ClusterStatus toClusterStatus(ControllerResponse response) {
    ClusterReport report = response.getClusterReport();
    return new ClusterStatus(
        report.getClusterId(),
        FeatureLevel.decodeLevel(report.getFeatureLevel()),
        FeatureLevel.decodeLevel(report.getRequiredVersion()),
        report.getReplicaCount(),
        report.getControllerReplicaCount(),
        report.getBalancingEnabled(),
        report.getControllerLeaderId(),
        report.getQueueCount(),
        report.getShardCount(),
        report.getBrokersList().stream().map(ControlConversions::toBroker).toList(),
        report.getShardsList().stream().map(ControlConversions::toShard).toList());
  }

  static Map<Integer, String> toBrokerAddresses(Response response) {
    Map<Integer, String> addresses = new TreeMap<>();
    for (BrokerRoute broker : response.getRouting().getBrokersList()) {
      addresses.put(broker.getBrokerId(), broker.getAddress());
    }
    return Collections.unmodifiableMap(addresses);
  }

  static BrokerMetrics toBrokerMetrics(Response response) {
    var metrics = response.getMetrics();
    return new BrokerMetrics(metrics.getBrokerId(), metrics.getReady(), metrics.getValuesMap());
  }

  static BrokerDescription toBrokerDescription(Response response) {
    var description = response.getAgent().getBrokerDescription();
    return new BrokerDescription(
        description.getClusterId(),
        description.getBrokerId(),
        description.getAddress(),
        description.getZone(),
        description.getIncarnation(),
        description.getReplicasList().stream().map(ControlConversions::toReplica).toList());
  }

  static CreateToken toCreateToken(String name, String secret, List<TokenGrant> grants) {
    CreateToken.Builder request =
        CreateToken.newBuilder().setName(name).setSecretHash(TokenSecrets.hashSecret(secret));
    for (TokenGrant grant : grants) {
      request
          .addGrantsBuilder()
          .setQueuePrefix(grant.queuePrefix())
          .setSend(grant.send())
          .setConsume(grant.consume())
          .setAdmin(grant.admin())
          .setRead(grant.read());
    }
    return request.build();
  }

  static List<TokenInfo> toTokenInfos(ControllerResponse response) {
    return response.getTokenList().getTokensList().stream()
        .map(ControlConversions::toTokenInfo)
        .toList();
  }

  private static TokenInfo toTokenInfo(TokenEntry entry) {
    List<TokenGrant> grants =
        entry.getGrantsList().stream()
            .map(
                grant ->
                    new TokenGrant(
                        grant.getQueuePrefix(),
                        grant.getSend(),
                        grant.getConsume(),
                        grant.getAdmin(),
                        grant.getRead()))
            .toList();
    return new TokenInfo(
        entry.getName(),
        grants,
        Instant.ofEpochMilli(entry.getCreatedAtMs()),
        entry.hasOlderSecretId());
  }

  private static ClusterStatus.Broker toBroker(BrokerReport report) {
    return new ClusterStatus.Broker(
        report.getBrokerId(),
        report.getAddress(),
        report.getZone(),
        report.getUp(),
        report.getDraining(),
        Duration.ofMillis(report.getHeartbeatAgeMs()),
        report.getReplicaCount(),
        report.getLeaderCount(),
        report.getLeaderOperationsPerS(),
        report.getReplicaOperationsPerS(),
        report.getStoredBytes(),
        report.getRelease(),
        report.getMaxProtocolVersion(),
        report.getFault());
  }

  private static ClusterStatus.Shard toShard(ShardReport report) {
    ShardRoute route = report.getRoute();
    return new ClusterStatus.Shard(
        route.getShardId(),
        route.getStartKey(),
        route.getEndKey(),
        route.getReplicaIdsList(),
        route.getLeaderId(),
        ClusterStatus.Health.valueOf(report.getHealth().name()),
        report.getReason(),
        report.getOperationsPerS(),
        report.getStoredBytes());
  }

  private static BrokerDescription.Replica toReplica(LocalReplica replica) {
    ShardRoute route = replica.getRoute();
    return new BrokerDescription.Replica(
        route.getShardId(),
        route.getReplicaIdsList(),
        route.getLeaderId(),
        replica.getVerified(),
        replica.getWaitReason(),
        replica.getBlockedByDemotion());
  }

  private static void setDuration(String parameter, @Nullable Duration value, IntConsumer setter) {
    if (value != null) {
      setter.accept((int) Errors.toCheckedMs(parameter, value, Integer.MAX_VALUE));
    }
  }

  private static <T extends Number> T checkNotNegative(String parameter, T value) {
    Errors.throwIfRefused(Validation.checkRange(parameter, value.longValue(), 0, Long.MAX_VALUE));
    return value;
  }

  /** Leaves it to the controller to refuse a {@code shardId} that {@code report} lacks. */
  static ControllerRequest.Builder createSplitShard(
      int shardId, int partCount, ClusterReport report) {
    SplitShard.Builder request = SplitShard.newBuilder().setShardId(shardId);
    for (ShardReport shard : report.getShardsList()) {
      if (shard.getRoute().getShardId() == shardId) {
        request.setPartCount(partCount).setExpectedEndKey(shard.getRoute().getEndKey());
      }
    }
    return ControllerRequest.newBuilder().setSplitShard(request);
  }
}
