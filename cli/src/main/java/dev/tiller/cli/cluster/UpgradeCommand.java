package dev.tiller.cli.cluster;

import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.client.TillerClient;
import java.util.Map;
import picocli.CommandLine.Command;

/** The {@code tiller cluster upgrade} command. */
@Command(
    name = "upgrade",
    description = {
      "Finalize a rolling upgrade, once every broker runs this release.",
      "It enables the new features. The previous release is refused from then on.",
      "On a terminal, it asks first."
    },
    footer = "  tiller cluster upgrade")
final class UpgradeCommand extends DestructiveCommand {
  @Override
  protected void runCommand(TillerClient client) {
    requireConfirmationOnTerminal(
        "Finalizing cannot be undone, and the previous release is refused afterwards.");
    client.getAdminClient().upgradeCluster().join();
    int level = client.getAdminClient().getClusterStatus(false).join().featureLevel();
    printResult(Map.of("feature_level", level), "The cluster is at feature level " + level + ".");
  }
}
