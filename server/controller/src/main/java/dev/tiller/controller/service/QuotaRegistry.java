package dev.tiller.controller.service;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.PutQuota;
import dev.tiller.protocol.wire.Quota;
import dev.tiller.protocol.wire.QuotaEntry;
import dev.tiller.protocol.wire.QuotaList;
import dev.tiller.protocol.wire.QuotaUsage;
import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.shard.Principal;
import dev.tiller.transport.EventLoop;
import java.util.Objects;
import java.util.Set;

/** Sets, deletes and lists quotas, and collects their usage. Owned by the shard's loop. */
final class QuotaRegistry {
  private static final int MAX_QUOTA_COUNT = 1000;

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final QuotaTotals usage;

  QuotaRegistry(MetadataStore store, EventLoop loop) {
    this.store = store;
    metadata = store.getMetadata();
    usage = new QuotaTotals(loop);
  }

  /** Throws if a quota allows no further queue or topic of {@code name}. */
  static void checkNewName(ClusterMetadata metadata, String name) {
    Quota quota = metadata.getQuotas().findQuota(name);
    if (quota != null
        && quota.getMaxQueues() != 0
        && metadata.countNames(quota.getPrefix()) >= quota.getMaxQueues()) {
      throw new RefusalException(
          FailureCode.QUOTA_EXCEEDED,
          "quota \"%s\" has reached its max_queues of %d"
              .formatted(quota.getPrefix(), quota.getMaxQueues()));
    }
  }

  QuotaList putQuota(PutQuota request) {
    String prefix = request.getPrefix();
    RefusalException.throwIfPresent(metadata.checkFeatureLevel(FeatureLevel.V4, "a quota"));
    RefusalException.throwIfPresent(Validation.checkName("prefix of a queue", prefix));
    checkLimit("max_bytes", request.getMaxBytes(), Long.MAX_VALUE);
    checkLimit("max_queues", request.getMaxQueues(), Integer.MAX_VALUE);
    checkLimit("max_sends_per_s", request.getMaxSendsPerS(), Integer.MAX_VALUE);
    Quota existing = metadata.getQuotas().byPrefix().get(prefix);
    if (existing == null) {
      if (request.getUpdateOnly()) {
        throw new RefusalException(
            FailureCode.CONFLICT, "there is no quota with the prefix \"" + prefix + "\"");
      }
      checkNewPrefix(prefix);
    }
    Quota.Builder quota =
        existing == null ? Quota.newBuilder().setPrefix(prefix) : existing.toBuilder();
    if (request.hasMaxBytes()) {
      quota.setMaxBytes(request.getMaxBytes());
    }
    if (request.hasMaxQueues()) {
      quota.setMaxQueues(request.getMaxQueues());
    }
    if (request.hasMaxSendsPerS()) {
      quota.setMaxSendsPerS(request.getMaxSendsPerS());
    }
    if (!Objects.equals(quota.build(), existing)) {
      store.putQuota(quota.build());
    }
    return QuotaList.newBuilder().addQuotas(describeQuota(quota.build())).build();
  }

  void deleteQuota(String prefix) {
    RefusalException.throwIfPresent(Validation.checkName("prefix of a queue", prefix));
    Quota quota = metadata.getQuotas().byPrefix().get(prefix);
    if (quota != null) {
      store.deleteRecord(MetadataRecord.newBuilder().setQuota(quota));
      usage.removeQuota(prefix);
    }
  }

  QuotaList listQuotas(Principal principal) {
    QuotaList.Builder list = QuotaList.newBuilder();
    metadata.getQuotas().byPrefix().values().stream()
        .filter(quota -> principal.canSeeQueue(quota.getPrefix()))
        .forEach(quota -> list.addQuotas(describeQuota(quota)));
    return list.build();
  }

  UsageReport recordUsage(Principal principal, UsageReport report) {
    if (!principal.isBroker()) {
      throw new RefusalException(FailureCode.PERMISSION_DENIED, "only a broker may report usage");
    }
    return usage.recordReport(report, metadata.getQuotas());
  }

  private void checkNewPrefix(String prefix) {
    Set<String> prefixes = metadata.getQuotas().byPrefix().keySet();
    if (prefixes.size() >= MAX_QUOTA_COUNT) {
      throw new RefusalException(
          FailureCode.QUOTA_EXCEEDED,
          "the cluster has reached its limit of " + MAX_QUOTA_COUNT + " quotas");
    }
    for (String other : prefixes) {
      if (other.startsWith(prefix) || prefix.startsWith(other)) {
        throw new RefusalException(
            FailureCode.CONFLICT,
            "prefix \"%s\" overlaps quota \"%s\", and a queue can have only one quota"
                .formatted(prefix, other));
      }
    }
  }

  private QuotaEntry describeQuota(Quota quota) {
    QuotaUsage sum = usage.sumUsage(quota.getPrefix());
    return QuotaEntry.newBuilder()
        .setQuota(quota)
        .setUsedBytes(sum.getUsedBytes())
        .setQueueCount(metadata.countNames(quota.getPrefix()))
        .setSendsPerS(sum.getSendsPerS())
        .build();
  }

  private static void checkLimit(String parameter, long value, long max) {
    RefusalException.throwIfPresent(Validation.checkRange(parameter, value, 0, max));
  }
}
