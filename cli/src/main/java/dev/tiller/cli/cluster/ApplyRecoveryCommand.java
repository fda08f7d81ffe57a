package dev.tiller.cli.cluster;

import dev.tiller.backup.BackupLocation;
import dev.tiller.broker.server.OfflineStorage;
import dev.tiller.cli.backup.LocationCommand;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.recovery.RecoveryInstaller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller cluster apply-recovery} command. */
@Command(
    name = "apply-recovery",
    description = {
      "Make stopped brokers members of the cluster that \"tiller cluster recover --in-place\" has planned.",
      "It replaces the rebuilt shards in their data directories. After an interruption, run it again."
    },
    footer =
        "  tiller cluster apply-recovery /var/lib/tiller --from s3://backups/recovery --recovery-id 20270109-225615-042-5f3a9c01")
final class ApplyRecoveryCommand extends LocationCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description = "A broker's own data directory, or a directory of them.")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--recovery-id",
      required = true,
      paramLabel = "ID",
      description = "The ID that the recovery has printed.")
  private String recoveryId = "";

  @Override
  protected void runCommand(BackupLocation location) throws IOException {
    RecoveryInstaller installer = new RecoveryInstaller(location, recoveryId);
    Map<Path, SavedMembership> pendingBrokers = new LinkedHashMap<>();
    for (Path path : RecoveryInstaller.findDataDirectories(paths)) {
      installer.checkDirectory(path).ifPresent(saved -> pendingBrokers.put(path, saved));
    }
    for (Map.Entry<Path, SavedMembership> broker : pendingBrokers.entrySet()) {
      printNotice("Applying the recovery to " + broker.getKey());
      try (OfflineStorage storage = new OfflineStorage(broker.getKey())) {
        installer.applyRecovery(
            broker.getValue(),
            storage.createHostStorage(),
            Files.getFileStore(broker.getKey()).getUsableSpace());
      }
    }
    printResult(
        Map.of("cluster_id", installer.getClusterId(), "changed_count", pendingBrokers.size()),
        out ->
            out.printf(
                "The directories belong to cluster %s. Update any cluster-id setting, start the brokers, and restart every client.%n",
                installer.getClusterId()));
  }
}
