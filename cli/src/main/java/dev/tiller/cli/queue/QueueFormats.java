package dev.tiller.cli.queue;

import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.Table;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueStats;

/** The text forms of a queue's settings and statistics. */
final class QueueFormats {
  private QueueFormats() {}

  static String formatOldestAge(QueueStats stats) {
    return (stats.oldestAgeExact() ? "" : "<=") + Durations.formatRounded(stats.oldestAge());
  }

  static Table addSettings(Table table, QueueInfo queue) {
    String exhaustedAction =
        queue.deadLetterQueue() == null ? "park the key" : "move to " + queue.deadLetterQueue();
    return table
        .addRow(
            "Lease:",
            Durations.formatExact(queue.leaseDuration())
                + ", renewable up to "
                + Durations.formatExact(queue.maxHoldTime()))
        .addRow(
            "Attempts:",
            queue.maxAttempts() == 0
                ? "unlimited"
                : queue.maxAttempts() + ", then " + exhaustedAction)
        .addRow(
            "Backoff:",
            Durations.formatExact(queue.retryBackoff())
                + " to "
                + Durations.formatExact(queue.maxRetryBackoff()))
        .addRow("Max depth:", queue.maxDepth() == 0 ? "unlimited" : Long.toString(queue.maxDepth()))
        .addRow(
            "State TTL:",
            queue.stateTtl().isZero() ? "unlimited" : Durations.formatExact(queue.stateTtl()))
        .addRow(
            "Message TTL:",
            queue.messageTtl().isZero() ? "unlimited" : Durations.formatExact(queue.messageTtl()))
        .addRow(
            "Max deliveries:",
            queue.maxDeliveryRate() == 0 ? "unlimited" : queue.maxDeliveryRate() + "/s")
        .addRow("Idempotency window:", Durations.formatExact(queue.idempotencyWindow()))
        .addRow("Protected:", queue.deletionProtection() ? "from deletion and purges" : "no")
        .addRow("Shards:", queue.shardCount());
  }
}
