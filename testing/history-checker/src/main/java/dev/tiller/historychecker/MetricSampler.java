package dev.tiller.historychecker;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records the metrics that show which mechanisms a run exercised. */
final class MetricSampler {
  private static final List<String> METRIC_NAMES =
      List.of(
          "tiller_tail_messages_total",
          "tiller_tail_copied_messages_total",
          "tiller_replication_wal_archived_bytes",
          "tiller_replication_demotions_total",
          "tiller_controller_merged_shards_total");

  private MetricSampler() {}

  static void recordMetrics(Context context) {
    context.sleepScaledMs(2000);
    for (int broker : context.cluster.getBrokerIds()) {
      context
          .history
          .startEvent("metrics")
          .put("broker", broker)
          .recordCall(
              event -> {
                Map<String, Double> values = new HashMap<>();
                context
                    .getHttpEndpoint(broker, context.rootToken, Duration.ofSeconds(1))
                    .readText("/metrics")
                    .lines()
                    .forEach(
                        line ->
                            METRIC_NAMES.stream()
                                .filter(line::startsWith)
                                .forEach(
                                    name ->
                                        values.merge(
                                            name,
                                            Double.parseDouble(
                                                line.substring(line.lastIndexOf(' ') + 1)),
                                            Double::sum)));
                event.put("values", values);
              });
    }
  }
}
