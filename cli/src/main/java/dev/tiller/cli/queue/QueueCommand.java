package dev.tiller.cli.queue;

import picocli.CommandLine.Command;

/** The {@code tiller queue} commands. */
@Command(
    name = "queue",
    description = "Create, inspect, repair and delete queues.",
    subcommands = {
      CatalogCommands.CreateCommand.class,
      CatalogCommands.UpdateCommand.class,
      ApplyCommand.class,
      ListCommand.class,
      InspectionCommands.ShowCommand.class,
      InspectionCommands.PeekCommand.class,
      InspectionCommands.KeysCommand.class,
      InspectionCommands.WorkersCommand.class,
      RepairCommands.RetryCommand.class,
      RepairCommands.DiscardCommand.class,
      RepairCommands.RedriveCommand.class,
      RepairCommands.PurgeCommand.class,
      CatalogCommands.DeleteCommand.class,
    })
public final class QueueCommand {
  private QueueCommand() {}
}
