package dev.tiller.cli.queue;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.cli.common.Table;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.gateway.json.JsonOutput;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands that change the queue catalog. */
final class CatalogCommands {
  private CatalogCommands() {}

  private abstract static class WriteCommand extends ClientCommand {
    @Parameters(paramLabel = "QUEUE", description = "The name of the queue.")
    private String name = "";

    @Mixin private SettingsOptions settings = new SettingsOptions();

    abstract CompletableFuture<QueueInfo> writeQueue(
        AdminClient admin, String queue, QueueOptions options);

    @Override
    protected final void runCommand(TillerClient client) {
      QueueInfo queue = writeQueue(client.getAdminClient(), name, settings.toQueueOptions()).join();
      Table heading = new Table().addRow("Queue:", name + (queue.created() ? " (created)" : ""));
      printResult(
          JsonOutput.toJson(queue).put("created", queue.created()),
          QueueFormats.addSettings(heading, queue));
    }
  }

  @Command(
      name = "create",
      description = "Create a queue. Repeating the command with the same settings succeeds.",
      footer = {
        "  tiller queue create dispatch",
        "  tiller queue create billing --lease 2m --dead-letter-queue billing-dead"
      })
  static final class CreateCommand extends WriteCommand {
    @Override
    CompletableFuture<QueueInfo> writeQueue(AdminClient admin, String queue, QueueOptions options) {
      return admin.createQueue(queue, options);
    }
  }

  @Command(
      name = "update",
      description = "Change the given settings of a queue.",
      footer = "  tiller queue update dispatch --max-attempts 20")
  static final class UpdateCommand extends WriteCommand {
    @Override
    CompletableFuture<QueueInfo> writeQueue(AdminClient admin, String queue, QueueOptions options) {
      return admin.updateQueue(queue, options);
    }
  }

  @Command(
      name = "delete",
      description = "Delete a queue with all its messages and state.",
      footer = "  tiller queue delete dispatch")
  static final class DeleteCommand extends DestructiveCommand {
    @Parameters(paramLabel = "QUEUE", description = "The name of the queue.")
    private String name = "";

    @Override
    protected void runCommand(TillerClient client) {
      QueueInfo queue = client.getAdminClient().getQueue(name).join();
      requireConfirmation(
          "This deletes queue " + queue.name() + " with all its messages and state.");
      client.getAdminClient().deleteQueue(name, queue.id()).join();
      printResult(Map.of("deleted", name), "Deleted queue " + name + ".");
    }
  }
}
