package dev.tiller.controller.service;

import dev.tiller.protocol.wire.Quota;
import dev.tiller.protocol.wire.QuotaUsage;
import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.shard.Quotas;
import dev.tiller.transport.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sums the shards' last reports of their use of each quota, in memory. Owned by the shard's loop.
 */
final class QuotaTotals {
  /** Long enough for a failover. */
  private static final long REPORT_RETENTION_MS = 60_000;

  /** A shard that is silent for longer is taken to store no sends. */
  private static final long RATE_RETENTION_MS = 2000;

  /** Above the interval at which an idle shard reports. */
  private static final long COLLECTION_MS = 8000;

  private record Report(long receivedAtMs, QuotaUsage usage) {}

  private final EventLoop loop;
  private final long startMs;

  /** By prefix and shard ID. */
  private final Map<String, Map<Integer, Report>> reports = new HashMap<>();

  private final Map<Integer, Set<String>> prefixesByShard = new HashMap<>();

  /** By prefix: the bytes of all shards at its last report. */
  private final Map<String, Long> usedBytesByPrefix = new TreeMap<>();

  QuotaTotals(EventLoop loop) {
    this.loop = loop;
    startMs = loop.getMonotonicMs();
  }

  /** Records a report, and returns the use of its quotas by the other shards. */
  UsageReport recordReport(UsageReport report, Quotas quotas) {
    long nowMs = loop.getMonotonicMs();
    int shardId = report.getShardId();
    Set<String> prefixes = prefixesByShard.computeIfAbsent(shardId, unused -> new HashSet<>());
    prefixes.stream()
        .map(reports::get)
        .filter(Objects::nonNull)
        .forEach(byShard -> byShard.remove(shardId));
    prefixes.clear();
    UsageReport.Builder others =
        UsageReport.newBuilder().setIncomplete(nowMs - startMs < COLLECTION_MS);
    for (QuotaUsage usage : report.getUsagesList()) {
      String prefix = usage.getPrefix();
      Quota quota = quotas.byPrefix().get(prefix);
      if (quota != null) {
        QuotaUsage sum = sumUsage(prefix);
        others.addUsages(sum);
        usedBytesByPrefix.put(prefix, sum.getUsedBytes() + usage.getUsedBytes());
        prefixes.add(prefix);
        reports
            .computeIfAbsent(prefix, unused -> new HashMap<>())
            .put(shardId, new Report(nowMs, usage));
      }
    }
    usedBytesByPrefix.forEach(
        (prefix, usedBytes) -> {
          Quota quota = quotas.byPrefix().get(prefix);
          if (quota != null && quota.getMaxBytes() != 0 && usedBytes >= quota.getMaxBytes()) {
            others.addFullPrefixes(prefix);
          }
        });
    return others.build();
  }

  QuotaUsage sumUsage(String prefix) {
    long nowMs = loop.getMonotonicMs();
    QuotaUsage.Builder sum = QuotaUsage.newBuilder().setPrefix(prefix);
    for (Report report : reports.getOrDefault(prefix, Map.of()).values()) {
      long ageMs = nowMs - report.receivedAtMs();
      if (ageMs < REPORT_RETENTION_MS) {
        sum.setUsedBytes(sum.getUsedBytes() + report.usage().getUsedBytes());
      }
      if (ageMs < RATE_RETENTION_MS) {
        sum.setSendsPerS(sum.getSendsPerS() + report.usage().getSendsPerS());
        sum.setSendingShardCount(
            sum.getSendingShardCount() + report.usage().getSendingShardCount());
      }
    }
    return sum.build();
  }

  void removeQuota(String prefix) {
    reports.remove(prefix);
    usedBytesByPrefix.remove(prefix);
  }
}
