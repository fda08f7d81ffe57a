package dev.tiller.gateway.api;

import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.QuotaInfo;
import dev.tiller.gateway.http.TextReply;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Writes the counts of queues in the text format of Prometheus. */
final class QueueExposition {
  private record Family(String name, String help, Function<QueueStats, Number> valueGetter) {}

  private static final List<Family> FAMILIES =
      List.of(
          new Family(
              "tiller_queue_ready_messages",
              "Messages that are due and not leased, including those of parked keys",
              QueueStats::ready),
          new Family(
              "tiller_queue_leased_messages", "Messages that workers hold", QueueStats::leased),
          new Family(
              "tiller_queue_delayed_messages",
              "Messages that are not yet due",
              QueueStats::delayed),
          new Family(
              "tiller_queue_deliverable_keys",
              "Keys that a worker could lease now",
              QueueStats::deliverableKeys),
          new Family(
              "tiller_queue_parked_keys",
              "Keys that wait for an operator to retry or discard their first message",
              QueueStats::parkedKeys),
          new Family(
              "tiller_queue_oldest_age_seconds",
              "The age of the oldest message that is due, or an upper bound on it",
              stats -> stats.oldestAge().toMillis() / 1e3),
          new Family(
              "tiller_queue_oldest_age_exact",
              "0 if tiller_queue_oldest_age_seconds is only an upper bound, otherwise 1",
              stats -> stats.oldestAgeExact() ? 1 : 0),
          new Family("tiller_queue_workers", "Subscribed and polling workers", QueueStats::workers),
          new Family(
              "tiller_queue_stored_total",
              "Messages stored since the queue was created",
              QueueStats::storedTotal),
          new Family(
              "tiller_queue_committed_total",
              "Messages committed since the queue was created",
              QueueStats::committedTotal),
          new Family(
              "tiller_queue_failed_attempts_total",
              "Nacks and expired leases since the queue was created",
              QueueStats::failedAttemptTotal),
          new Family(
              "tiller_queue_expired_total",
              "Messages whose TTL passed since the queue was created",
              QueueStats::expiredTotal));

  private record QuotaFamily(String name, String help, Function<QuotaInfo, Number> valueGetter) {}

  private static final List<QuotaFamily> QUOTA_FAMILIES =
      List.of(
          new QuotaFamily("tiller_quota_used_bytes", "Bytes under the quota", QuotaInfo::usedBytes),
          new QuotaFamily("tiller_quota_max_bytes", "Their limit, or 0", QuotaInfo::maxBytes),
          new QuotaFamily(
              "tiller_quota_queues", "Queues and topics under the quota", QuotaInfo::queueCount),
          new QuotaFamily("tiller_quota_max_queues", "Their limit, or 0", QuotaInfo::maxQueues),
          new QuotaFamily(
              "tiller_quota_sends_per_second", "Recent rate of sends", QuotaInfo::sendRate),
          new QuotaFamily(
              "tiller_quota_max_sends_per_second", "Its limit, or 0", QuotaInfo::maxSendRate));

  private QueueExposition() {}

  /** A valid queue name has no character that a label must escape. */
  static TextReply formatQueues(
      Map<String, QueueStats> statsByName, boolean complete, List<QuotaInfo> quotas) {
    StringBuilder text = new StringBuilder();
    text.append(
        formatHeader(
            "tiller_queue_metrics_complete",
            "0 if the queues of an unavailable shard are missing, otherwise 1"));
    text.append("tiller_queue_metrics_complete " + (complete ? 1 : 0) + "\n");
    for (Family family : FAMILIES) {
      String name = family.name();
      text.append(formatHeader(name, family.help()));
      statsByName.forEach(
          (queue, stats) ->
              text.append(
                  name + "{queue=\"" + queue + "\"} " + family.valueGetter().apply(stats) + "\n"));
    }
    for (QuotaFamily family : QUOTA_FAMILIES) {
      text.append(formatHeader(family.name(), family.help()));
      for (QuotaInfo quota : quotas) {
        text.append(
            family.name()
                + "{prefix=\""
                + quota.prefix()
                + "\"} "
                + family.valueGetter().apply(quota)
                + "\n");
      }
    }
    return new TextReply("text/plain; version=0.0.4; charset=utf-8", text.toString());
  }

  private static String formatHeader(String name, String help) {
    return "# HELP %s %s\n# TYPE %s %s\n"
        .formatted(name, help, name, name.endsWith("_total") ? "counter" : "gauge");
  }
}
