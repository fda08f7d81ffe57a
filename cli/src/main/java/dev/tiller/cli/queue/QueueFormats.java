package dev.tiller.cli.queue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.JsonOutput;
import dev.tiller.cli.common.Table;
import dev.tiller.client.admin.QueueInfo;

/** The text and JSON forms of a queue's settings. */
final class QueueFormats {
  private QueueFormats() {}

  /** Uses the field names of the HTTP API. */
  static ObjectNode toJson(QueueInfo queue) {
    return JsonOutput.createObject()
        .put("name", queue.name())
        .put("lease_ms", queue.leaseDuration().toMillis())
        .put("max_attempts", queue.maxAttempts())
        .put("retry_backoff_ms", queue.retryBackoff().toMillis())
        .put("max_retry_backoff_ms", queue.maxRetryBackoff().toMillis())
        .put("max_hold_ms", queue.maxHoldTime().toMillis())
        .put("max_depth", queue.maxDepth())
        .put("dead_letter_queue", queue.deadLetterQueue())
        .put("expected_sends_per_s", queue.expectedRate())
        .put("shard_count", queue.shardCount())
        .put("created_at", queue.createdAt().toString());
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
        .addRow("Shards:", queue.shardCount());
  }
}
