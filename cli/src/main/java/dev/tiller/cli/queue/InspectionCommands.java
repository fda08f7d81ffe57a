package dev.tiller.cli.queue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.cli.common.AttachedValueParser;
import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.Table;
import dev.tiller.cli.common.TerminalText;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.client.admin.WorkerInfo;
import dev.tiller.gateway.json.JsonOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that read a queue without changing it. */
final class InspectionCommands {
  private InspectionCommands() {}

  private abstract static class SingleQueueCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "QUEUE", description = "The name of the queue.")
    String queue = "";
  }

  @Command(
      name = "show",
      aliases = "get",
      description = "Show a queue's counts and settings.",
      footer = "  tiller queue show dispatch")
  static final class ShowCommand extends SingleQueueCommand {
    @Override
    protected void runCommand(TillerClient client) {
      QueueInfo info = client.getAdminClient().getQueue(queue).join();
      QueueStats stats = client.getAdminClient().getMessageAdmin().getQueueStats(queue).join();
      Table table =
          new Table()
              .addRow("Queue:", queue)
              .addRow("Ready:", stats.ready())
              .addRow("Leased:", stats.leased())
              .addRow("Delayed:", stats.delayed())
              .addRow(
                  "Deliverable keys:",
                  (stats.deliverableKeysExact() ? "" : "about ") + stats.deliverableKeys())
              .addRow("Parked keys:", stats.parkedKeys())
              .addRow("Oldest:", QueueFormats.formatOldestAge(stats))
              .addRow("Outbox lag:", Durations.formatRounded(stats.outboxLag()))
              .addRow("Workers:", stats.workers())
              .addRow(
                  "Totals:",
                  "%d stored, %d committed, %d failed attempts, %d expired"
                      .formatted(
                          stats.storedTotal(),
                          stats.committedTotal(),
                          stats.failedAttemptTotal(),
                          stats.expiredTotal()));
      ObjectNode object = JsonOutput.toJson(info).setAll(JsonOutput.toObject(stats));
      printResult(object, QueueFormats.addSettings(table, info));
      if (stats.parkedKeys() > 0 && !isJson()) {
        printNotice("To list the parked keys, run: tiller queue keys " + queue + " --stuck");
      }
    }
  }

  @Command(
      name = "peek",
      description = "Print messages without leasing them, key by key. Delayed ones are left out.",
      footer = "  tiller queue peek dispatch --key container-17")
  static final class PeekCommand extends SingleQueueCommand {
    /** The mutually exclusive filters. */
    static final class Filter {
      @Option(
          names = {"-k", "--key"},
          preprocessor = AttachedValueParser.class,
          converter = AttachedValueParser.class,
          paramLabel = "KEY",
          description = "Only this key's messages.")
      private @Nullable String key;

      @Option(
          names = "--message",
          paramLabel = "ID",
          description = "Only this message, from 'tiller queue keys --stuck'. It may be unkeyed.")
      private @Nullable String messageId;
    }

    @ArgGroup private Filter filter = new Filter();

    @Option(
        names = {"-n", "--max"},
        paramLabel = "COUNT",
        description = "The most messages to print. Default: 10.")
    private int maxCount = 10;

    @Override
    protected void runCommand(TillerClient client) {
      Table table = new Table().addRow("MESSAGE", "STORED", "KEY", "HEADERS", "BODY");
      List<ObjectNode> objects = new ArrayList<>();
      for (StoredMessage message : readMessages(client.getAdminClient().getMessageAdmin())) {
        table.addRow(
            message.messageId(),
            message.storedAt(),
            TerminalText.escapeKey(message.key()),
            message.headers().isEmpty() ? null : message.headers(),
            TerminalText.describeBytes(message.body()));
        objects.add(JsonOutput.toJson(message));
      }
      printResult(Map.of("messages", objects), table);
    }

    private List<StoredMessage> readMessages(MessageAdmin admin) {
      return filter.messageId == null
          ? admin.peekMessages(queue, filter.key, maxCount).join()
          : List.of(admin.peekStuckMessage(queue, filter.messageId).join());
    }
  }

  @Command(
      name = "keys",
      description = "Show what keys are waiting for: status, holder, attempts, age and last error.",
      footer = {
        "  tiller queue keys dispatch --stuck",
        "  tiller queue keys dispatch --key container-17"
      })
  static final class KeysCommand extends SingleQueueCommand {
    @Option(
        names = {"-k", "--key"},
        preprocessor = AttachedValueParser.class,
        converter = AttachedValueParser.class,
        paramLabel = "KEY",
        description = "Only this key.")
    private @Nullable String key;

    @Option(
        names = "--stuck",
        description = "Only keys that are parked or whose first message has failed.")
    private boolean stuckOnly;

    @Option(
        names = {"-n", "--max"},
        paramLabel = "COUNT",
        description = "The most keys to print. Default: 100.")
    private int maxCount = 100;

    @Override
    protected void runCommand(TillerClient client) {
      MessageAdmin admin = client.getAdminClient().getMessageAdmin();
      List<KeyInfo> keys =
          key != null
              ? List.of(admin.describeKey(queue, key).join())
              : admin.listKeys(queue, stuckOnly, maxCount).join();
      Table table =
          new Table()
              .addRow(
                  "KEY", "STATUS", "MESSAGES", "FIRST", "AGE", "FAILURES", "HOLDER", "LAST ERROR");
      for (KeyInfo info : keys) {
        table.addRow(
            TerminalText.escapeKey(info.key()),
            describeStatus(info),
            info.messageCount(),
            info.headMessageId(),
            Durations.formatRounded(info.headAge()),
            info.failedAttempts(),
            describeHolder(info),
            info.lastError());
      }
      printResult(Map.of("keys", keys), table);
      if (key == null && keys.size() == maxCount) {
        printNotice("There may be more keys; raise --max to list them.");
      }
    }

    private static String describeStatus(KeyInfo info) {
      return info.status()
          + (info.remaining().isZero()
              ? ""
              : " (" + Durations.formatRounded(info.remaining()) + " left)");
    }

    private static String describeHolder(KeyInfo info) {
      return info.holderWorkerId().isEmpty()
          ? ""
          : "%s %s for %s"
              .formatted(
                  info.holderPrincipal(),
                  info.holderWorkerId(),
                  Durations.formatRounded(info.leaseAge()))
              .strip();
    }
  }

  @Command(
      name = "workers",
      description = "List a queue's workers by host and principal.",
      footer = "  tiller queue workers dispatch")
  static final class WorkersCommand extends SingleQueueCommand {
    @Override
    protected void runCommand(TillerClient client) {
      List<WorkerInfo> workers =
          client.getAdminClient().getMessageAdmin().listWorkers(queue).join();
      Table table = new Table().addRow("HOST", "PRINCIPAL", "MODE", "WORKERS", "LAST RECEIVE");
      for (WorkerInfo worker : workers) {
        table.addRow(
            worker.host(),
            worker.principal(),
            worker.polling() ? "polling" : "subscribed",
            worker.count(),
            worker.sinceLastReceive().isZero()
                ? "now"
                : Durations.formatRounded(worker.sinceLastReceive()) + " ago");
      }
      printResult(Map.of("workers", workers), table);
    }
  }
}
