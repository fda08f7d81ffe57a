package dev.tiller.cli.cluster;

import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.Table;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.recovery.InPlaceRecovery;
import dev.tiller.recovery.RecoveryReport;
import dev.tiller.recovery.RecoveryReport.AffectedQueue;
import dev.tiller.recovery.RecoveryReport.LaggingShard;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Describes a {@link RecoveryReport} to the operator who must accept it. */
final class RecoveryReportText {
  private RecoveryReportText() {}

  static List<String> formatLines(RecoveryReport report, Path exportDirectory) {
    List<String> lines = new ArrayList<>();
    lines.add("The directories belong to cluster " + report.oldClusterId() + ".");
    if (!report.missingBrokers().isEmpty()) {
      lines.add("Brokers without a directory: " + String.join(", ", report.missingBrokers()));
    }
    report.damagedReplicas().forEach(damage -> lines.add("Not used: " + damage));
    if (report.isExact()) {
      lines.add("Nothing is lost or repeated: a majority of every shard's replicas survives.");
    } else {
      addShards(report, exportDirectory, lines);
      addEffects(report, lines);
    }
    lines.add("If the directories are copies, whatever was saved after them is lost too.");
    return lines;
  }

  static List<String> formatLines(InPlaceRecovery.Summary summary) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%d shards stay in place, and %d are rebuilt."
            .formatted(summary.keptShardCount(), summary.rebuiltShardCount()));
    if (!summary.removedBrokers().isEmpty()) {
      lines.add(
          "Brokers that are removed, and may join again with empty directories: "
              + String.join(", ", summary.removedBrokers()));
    }
    lines.add("Brokers of the new cluster: " + String.join(", ", summary.brokers()));
    return lines;
  }

  /** Shows each directory's age, from which the operator can tell an old copy. */
  static List<String> formatAges(Map<String, Instant> modificationTimes, Instant now) {
    Table table = new Table().addRow("DIRECTORY", "LAST MODIFIED", "AGE");
    modificationTimes.forEach(
        (directory, time) ->
            table.addRow(
                directory,
                time.truncatedTo(ChronoUnit.SECONDS),
                Durations.formatRounded(
                    time.isAfter(now) ? Duration.ZERO : Duration.between(time, now))));
    List<String> lines = new ArrayList<>(formatTable(table));
    lines.add("A copy that did not preserve the file times is older than it appears here.");
    lines.add("");
    return lines;
  }

  private static List<String> formatTable(Table table) {
    StringWriter text = new StringWriter();
    table.printTo(new PrintWriter(text));
    return text.toString().lines().toList();
  }

  private static void addShards(RecoveryReport report, Path exportDirectory, List<String> lines) {
    if (report.rollbackEvidence() != null) {
      lines.add("Some directories are older than others: " + report.rollbackEvidence() + ".");
    }
    lines.add("");
    for (LaggingShard shard : report.shards()) {
      String source = shard.directory() == null ? "" : " Using " + shard.directory() + ".";
      String export =
          shard.exported()
              ? " An incomplete replica's messages and states are exported to "
                  + exportDirectory
                  + "."
              : "";
      lines.add("Shard %d %s.%s%s".formatted(shard.shardId(), shard.reason(), source, export));
    }
    lines.add("");
  }

  private static void addEffects(RecoveryReport report, List<String> lines) {
    if (report.metadataMayBeBehind()) {
      lines.add(
          "The last changes of queues, settings and access tokens may be undone. Review them.");
    }
    if (!report.createdQueues().isEmpty()) {
      lines.add(
          "Queues whose names and settings are lost become: "
              + String.join(", ", report.createdQueues()));
    }
    if (report.shards().stream()
        .anyMatch(
            shard ->
                shard.directory() == null && shard.shardId() != RouteKeys.CONTROLLER_SHARD_ID)) {
      lines.add(
          "Named producers of a shard without a replica restart at sequence 1. Resend nothing for them unless its queue has lost it.");
    }
    if (report.queues().isEmpty()) {
      lines.add("No queue loses or repeats a message.");
      return;
    }
    Table table = new Table().addRow("QUEUE", "MAY LOSE", "MAY REPEAT", "POSITION");
    for (AffectedQueue queue : report.queues()) {
      table.addRow(
          queue.name(), describeLoss(queue), describeRepeats(queue), describePosition(queue));
    }
    lines.addAll(formatTable(table));
    lines.add("");
    lines.add(
        "An upstream queue's last outputs may be lost. A lost message has no outputs, and a repeated one has them twice.");
    lines.add("Other queues are exact, until they get outputs of a listed queue.");
  }

  private static String describeLoss(AffectedQueue queue) {
    return switch (queue.loss()) {
      case NONE -> "nothing";
      case COMMITS -> "its last commits";
      case IF_DELETED ->
          "anything if it was just deleted"
              + (queue.mayRepeat() ? ", else its last messages and commits" : "");
      case RECENT -> "its last messages and commits";
      case WHOLE_SHARD -> "ALL messages and states of a shard";
    };
  }

  private static String describeRepeats(AffectedQueue queue) {
    if (!queue.mayRepeat()) {
      return "nothing";
    }
    return queue.loss() == RecoveryReport.Loss.NONE
        ? "its last messages"
        : "its last messages and commits";
  }

  private static String describePosition(AffectedQueue queue) {
    if (queue.upstream()) {
      return queue.downstream() ? "upstream and downstream" : "upstream";
    }
    return queue.downstream() ? "downstream" : "";
  }
}
