package dev.tiller.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.tiller.backup.BackupLocations;
import dev.tiller.cli.backup.Locations;
import dev.tiller.cli.backup.RestoreSource;
import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.client.internal.admin.BackupCalls;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.recovery.DamagedReplicaException;
import dev.tiller.recovery.ForcedRecovery;
import dev.tiller.recovery.InPlaceRecovery;
import dev.tiller.recovery.RecoveryPlan;
import dev.tiller.recovery.RecoveryReport;
import dev.tiller.transport.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller cluster recover} command. */
@Command(
    name = "recover",
    description = {
      "Form a cluster with a new ID from the data directories of stopped brokers.",
      "It changes no directory, lists what may be lost or repeated, asks, writes a backup, and restores that."
    },
    footer = {
      "  tiller cluster recover /mnt/old/* --dry-run",
      "  tiller cluster recover /mnt/old/* --to s3://backups/recovery --brokers broker-1:7400,broker-2:7400,broker-3:7400",
      "  tiller cluster recover /mnt/old/* --to s3://backups/recovery --in-place",
      "  tiller cluster recover tiller-data --to backup && tiller dev --data-dir new-data --restore-from backup"
    })
final class RecoverCommand extends DestructiveCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description = "A data directory, or a directory of them. Give all that survive.")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--to",
      paramLabel = "LOCATION",
      description =
          "Where to write the backup, which every new broker must reach. " + Locations.DESCRIPTION)
  private @Nullable String locationText;

  @Option(
      names = "--brokers",
      split = ",",
      paramLabel = "ADDRESS",
      description =
          "The advertised addresses of running brokers with empty data directories. Without them, the command ends after the backup.")
  private List<String> addresses = new ArrayList<>();

  @Option(
      names = "--replicas",
      paramLabel = "COUNT",
      description =
          "1, 3 or 5 replicas per shard. Default: as before, and at least 3 on several brokers.")
  private int replicaCount;

  @Option(
      names = "--export-dir",
      paramLabel = "DIR",
      description =
          "Gets the messages and states of a replica that can only be exported (default: ${DEFAULT-VALUE}).")
  private Path exportDirectory = Path.of("tiller-export");

  @Option(
      names = "--in-place",
      description =
          "Keep the surviving brokers and their intact shards, and write only the other shards. \"tiller cluster apply-recovery\" then changes the directories.")
  private boolean isInPlace;

  @Option(names = "--dry-run", description = "Only list what may be lost or repeated.")
  private boolean isDryRun;

  private record Outcome(
      RecoveryReport report,
      Map<String, Instant> modificationTimes,
      @Nullable String backupId,
      InPlaceRecovery.@Nullable Summary inPlace) {}

  @Override
  protected void runCommand(TillerClient client) throws IOException {
    checkOptions();
    BackupLocation location =
        isDryRun ? null : Locations.parseLocation(requireNonNull(locationText));
    Outcome outcome = readDirectories(location);
    String clusterId = null;
    if (location != null && isInPlace) {
      clusterId = requireNonNull(outcome.inPlace()).clusterId();
      printText("Apply the recovery to each of these brokers' directories, and then start them:");
      printText(
          "  tiller cluster apply-recovery DIR... --from %s --recovery-id %s"
              .formatted(location.url(), outcome.backupId()));
    } else if (location != null) {
      RestoreOptions restore =
          new RestoreOptions(location, requireNonNull(outcome.backupId()), replicaCount);
      clusterId = formCluster(client, restore);
    }
    if (isJson()) {
      printJson(
          JsonOutput.toObject(outcome.report())
              .put("backup_id", outcome.backupId())
              .put("cluster_id", clusterId)
              .putPOJO(
                  "last_modified",
                  Maps.transformValues(outcome.modificationTimes(), Instant::toString))
              .putPOJO("in_place", outcome.inPlace()));
    }
  }

  private void checkOptions() {
    if (locationText == null && !isDryRun) {
      throw createUsageError("Give --to LOCATION, or --dry-run");
    }
    if (isInPlace && (replicaCount != 0 || !addresses.isEmpty())) {
      throw createUsageError(
          "--in-place keeps the brokers and the replica count, so omit --brokers and --replicas");
    }
    if (!List.of(0, 1, 3, 5).contains(replicaCount)) {
      throw createUsageError("--replicas must be 1, 3 or 5, but is " + replicaCount);
    }
    if (!addresses.isEmpty() && addresses.size() < replicaCount) {
      throw createUsageError(
          "--replicas is %d, but --brokers has %d addresses"
              .formatted(replicaCount, addresses.size()));
    }
    if (addresses.size() == 2 || (addresses.size() > 1 && replicaCount == 1)) {
      throw createUsageError(
          "Give one broker for one replica, or else at least three brokers and replicas");
    }
    addresses.forEach(Addresses::parse);
  }

  /** Lists the effects and, unless {@code location} is null, asks and writes the backup. */
  private Outcome readDirectories(@Nullable BackupLocation location) throws IOException {
    try (ForcedRecovery recovery = ForcedRecovery.open(paths, this::printProgress)) {
      Map<String, Instant> modificationTimes = recovery.readModificationTimes();
      RecoveryReportText.formatAges(modificationTimes, Instant.now()).forEach(this::printText);
      RecoveryPlan plan = recovery.createPlan(replicaCount, isInPlace, this::printProgress);
      if (!addresses.isEmpty()) {
        plan.checkBrokerCount(addresses.size());
      }
      InPlaceRecovery inPlace = isInPlace ? plan.planInPlace() : null;
      InPlaceRecovery.Summary summary = inPlace == null ? null : inPlace.getSummary();
      RecoveryReportText.formatLines(plan.getReport(), exportDirectory).forEach(this::printText);
      if (summary != null) {
        RecoveryReportText.formatLines(summary).forEach(this::printText);
      }
      return new Outcome(
          plan.getReport(),
          modificationTimes,
          location == null ? null : writeBackup(plan, inPlace, location),
          summary);
    } catch (DamagedReplicaException e) {
      throw new IOException(
          e.getMessage() + ". The printed list no longer holds, so run the command again", e);
    }
  }

  private String writeBackup(
      RecoveryPlan plan, @Nullable InPlaceRecovery inPlace, BackupLocation location)
      throws IOException {
    requireConfirmation("The recovered cluster gets a new ID, so every client must restart.");
    if (plan.getReport().shards().stream().anyMatch(RecoveryReport.LaggingShard::exported)) {
      try (ExportFiles files = new ExportFiles(exportDirectory)) {
        plan.exportRows(files);
      }
    }
    try (var target = BackupLocations.openLocation(BackupCalls.toStorage(location))) {
      return inPlace == null
          ? plan.writeBackup(target, this::printProgress)
          : inPlace.writeFiles(target, this::printProgress);
    }
  }

  /** Returns the new cluster's ID, or null if no brokers were given. */
  private @Nullable String formCluster(TillerClient client, RestoreOptions restore) {
    String url = restore.location().url();
    String options = "--restore-from %s --backup-id %s".formatted(url, restore.backupId());
    printText("Wrote backup %s to %s.".formatted(restore.backupId(), url));
    if (addresses.isEmpty()) {
      printText("Form the new cluster with one of:");
      printText("  tiller dev --data-dir NEW_DIR " + options);
      printText("  tiller cluster init ADDRESS... " + options);
      return null;
    }
    if (replicaCount != 0) {
      options += " --replicas " + replicaCount;
    }
    printNotice(
        "Restoring it. After a failure, continue with: tiller cluster init %s %s"
            .formatted(String.join(" ", addresses), options));
    String clusterId =
        client
            .getAdminClient()
            .restoreCluster(
                addresses,
                restore,
                progress -> printNotice(RestoreSource.describeProgress(progress)))
            .join()
            .clusterId();
    printText("Formed cluster " + clusterId + ". Restart every client.");
    return clusterId;
  }

  /** With {@code --json}, standard output has only the result. */
  private void printText(String line) {
    if (isJson()) {
      printNotice(line);
    } else {
      printLine(line);
    }
  }

  private void printProgress(String text) {
    reportProgress(() -> text);
  }
}
