package dev.tiller.cli.cluster;

import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.client.TillerClient;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code tiller broker remove} command. */
@Command(
    name = "remove",
    description = "Remove a drained broker from the cluster.",
    footer = "  tiller broker remove 4")
public final class RemoveBrokerCommand extends DestructiveCommand {
  @Parameters(paramLabel = "BROKER", description = "A broker ID from 'tiller cluster status'.")
  private int brokerId;

  @Override
  protected void runCommand(TillerClient client) {
    requireConfirmation("Broker " + brokerId + " can never rejoin with its ID and data directory.");
    client.getAdminClient().removeBroker(brokerId).join();
    printResult(Map.of("removed", brokerId), "Removed broker " + brokerId + ".");
  }
}
