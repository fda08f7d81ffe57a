package dev.tiller.cli.queue;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.gateway.api.BulkResult;
import dev.tiller.gateway.json.JsonOutput;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that move or delete a queue's messages. */
final class RepairCommands {
  private RepairCommands() {}

  private static void checkNoConflicts(BulkResult result) {
    if (result.conflictCount() > 0) {
      throw new IllegalStateException(
          "keys skipped because they changed meanwhile: " + result.conflictCount());
    }
  }

  @Command(
      name = "retry",
      description = "Deliver the first message of a parked or failing key again now.",
      footer = {
        "  tiller queue retry dispatch --key container-17",
        "  tiller queue retry dispatch --all"
      })
  static final class RetryCommand extends ClientCommand {
    @Parameters(paramLabel = "QUEUE", description = "The name of the queue.")
    private String queue = "";

    @ArgGroup(multiplicity = "1")
    private HeadSelection selection = new HeadSelection();

    @Override
    protected void runCommand(TillerClient client) {
      MessageAdmin admin = client.getAdminClient().getMessageAdmin();
      BulkResult result = selection.applyAction(admin, queue, messages -> {}, admin::retryHead);
      printResult(
          Map.of("retried", result.appliedCount()), "Messages retried: " + result.appliedCount());
      checkNoConflicts(result);
    }
  }

  @Command(
      name = "discard",
      description =
          "Delete the first message of a parked or failing key, so that the next proceeds.",
      footer = "  tiller queue discard dispatch --key container-17")
  static final class DiscardCommand extends DestructiveCommand {
    @Parameters(paramLabel = "QUEUE", description = "The name of the queue.")
    private String queue = "";

    @ArgGroup(multiplicity = "1")
    private HeadSelection selection = new HeadSelection();

    @Override
    protected void runCommand(TillerClient client) {
      MessageAdmin admin = client.getAdminClient().getMessageAdmin();
      BulkResult result =
          selection.applyAction(admin, queue, this::confirmDiscard, admin::discardHead);
      printResult(
          Map.of("discarded", result.appliedCount()),
          "Messages discarded: " + result.appliedCount());
      checkNoConflicts(result);
    }

    private void confirmDiscard(String messages) {
      requireConfirmation("This deletes " + messages + " of queue " + queue + ".");
    }
  }

  @Command(
      name = "purge",
      description =
          "Delete all messages of a queue, including leased and delayed ones. States stay.",
      footer = "  tiller queue purge dispatch")
  static final class PurgeCommand extends DestructiveCommand {
    @Parameters(paramLabel = "QUEUE", description = "The name of the queue.")
    private String queue = "";

    @Override
    protected void runCommand(TillerClient client) {
      MessageAdmin admin = client.getAdminClient().getMessageAdmin();
      int queueId = client.getAdminClient().getQueue(queue).join().id();
      QueueStats stats = admin.getQueueStats(queue).join();
      requireConfirmation(
          "This deletes every message of queue %s, now %d."
              .formatted(queue, stats.ready() + stats.leased() + stats.delayed()));
      long purgedCount =
          admin
              .purgeQueue(queue, queueId, count -> reportProgress(() -> "Purged so far: " + count))
              .join();
      printResult(Map.of("purged", purgedCount), "Messages purged: " + purgedCount);
    }
  }

  @Command(
      name = "redrive",
      description =
          "Move messages from a dead-letter queue back to the queues that they came from.",
      footer = {
        "  tiller queue redrive billing-dead",
        "  tiller queue redrive billing-dead --to billing-v2 --max 10"
      })
  static final class RedriveCommand extends ClientCommand {
    @Parameters(paramLabel = "QUEUE", description = "The dead-letter queue.")
    private String queue = "";

    @Option(
        names = "--to",
        paramLabel = "QUEUE",
        description = "Move all messages to this queue instead.")
    private @Nullable String targetQueue;

    @Option(
        names = {"-n", "--max"},
        paramLabel = "COUNT",
        description = "The most messages to move. Default: all that are there now.")
    private long maxCount = Long.MAX_VALUE;

    @Option(
        names = "--cursor",
        paramLabel = "CURSOR",
        description = "Continue the redrive that printed this cursor.")
    private @Nullable String cursor;

    @Override
    protected void runCommand(TillerClient client) {
      MessageAdmin admin = client.getAdminClient().getMessageAdmin();
      RedriveOptions options = new RedriveOptions(targetQueue, maxCount, cursor, null);
      RedriveResult result =
          admin
              .redriveMessages(
                  queue, options, count -> reportProgress(() -> "Moved so far: " + count))
              .join();
      printResult(
          JsonOutput.createObject()
              .put("moved", result.movedCount())
              .put("skipped", result.skippedCount())
              .put("cursor", result.cursor()),
          "Messages moved: " + result.movedCount());
      if (result.skippedCount() > 0) {
        printNotice("Messages skipped: " + result.skippedCount());
      }
      if (result.cursor() != null) {
        printNotice("To continue, repeat the command with --cursor " + result.cursor());
      }
      result.getMovedCountOrThrow();
      if (result.skippedCount() > 0) {
        throw new IllegalStateException(
            "the skipped messages' keys were leased; start a new redrive after the leases end");
      }
    }
  }
}
