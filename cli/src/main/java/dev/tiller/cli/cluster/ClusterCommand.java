package dev.tiller.cli.cluster;

import dev.tiller.cli.backup.RestoreSource;
import dev.tiller.cli.common.ClientCommand;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.transport.Addresses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller cluster} commands. */
@Command(
    name = "cluster",
    description = "Form, inspect and configure a cluster.",
    subcommands = {
      ClusterCommand.InitCommand.class,
      StatusCommand.class,
      UpgradeCommand.class,
      RecoverCommand.class,
      ApplyRecoveryCommand.class,
      ClusterCommand.ConfigureCommand.class,
      ClusterCommand.SplitCommand.class,
      ClusterCommand.MoveCommand.class,
      ClusterCommand.TransferCommand.class
    })
public final class ClusterCommand {
  private ClusterCommand() {}

  @Command(
      name = "init",
      description = "Form a cluster, once, from running brokers with empty data directories.",
      footer = {
        "  tiller cluster init broker-1:7400 broker-2:7400 broker-3:7400",
        "  tiller cluster init broker-1:7400 broker-2:7400 broker-3:7400 --restore-from s3://backups/tiller"
      })
  static final class InitCommand extends ClientCommand {
    @Parameters(
        arity = "1..*",
        split = ",",
        paramLabel = "ADDRESS",
        description = "The advertised addresses of the first brokers.")
    private List<String> addresses = new ArrayList<>();

    @Option(
        names = "--replicas",
        paramLabel = "COUNT",
        description =
            "3 or 5 replicas per shard. Default: 3. A single broker has 1, and no other can join it.")
    private int replicaCount;

    @ArgGroup(exclusive = false, heading = "%nRestore:%n")
    private @Nullable RestoreSource restore;

    @Override
    protected void runCommand(TillerClient client) {
      addresses.forEach(Addresses::parse);
      if (restore != null) {
        BackupProgress result =
            client
                .getAdminClient()
                .restoreCluster(
                    addresses,
                    restore.toOptions(replicaCount),
                    progress -> printNotice(RestoreSource.describeProgress(progress)))
                .join();
        printResult(result, RestoreSource.describeProgress(result));
        return;
      }
      String clusterId =
          client.getAdminClient().initCluster(addresses, new ClusterOptions(replicaCount)).join();
      printResult(Map.of("cluster_id", clusterId), "Formed cluster " + clusterId + ".");
    }
  }

  @Command(
      name = "configure",
      description = "Change the controller's replica count, or turn balancing on or off.",
      footer = {
        "  tiller cluster configure --controller-replicas 5",
        "  tiller cluster configure --balancing false"
      })
  static final class ConfigureCommand extends ClientCommand {
    @Option(
        names = "--controller-replicas",
        paramLabel = "COUNT",
        description = "1, 3 or 5, and at least the replica count of the other shards.")
    private @Nullable Integer controllerReplicaCount;

    @Option(
        names = "--balancing",
        arity = "1",
        paramLabel = "true|false",
        description =
            "Whether shards split and move by load. Repairs and drains continue regardless.")
    private @Nullable Boolean balancing;

    @Override
    protected void runCommand(TillerClient client) {
      if (controllerReplicaCount == null && balancing == null) {
        throw createUsageError("Give --controller-replicas or --balancing");
      }
      if (controllerReplicaCount != null) {
        client.getAdminClient().setControllerReplicaCount(controllerReplicaCount).join();
      }
      if (balancing != null) {
        client.getAdminClient().setBalancingEnabled(balancing).join();
      }
      printResult(Map.of(), "Configured the cluster.");
    }
  }

  private abstract static class ShardCommand extends ClientCommand {
    @Parameters(
        paramLabel = "SHARD",
        description = "A shard ID from 'tiller cluster status --shards'.")
    int shardId;

    abstract CompletableFuture<Void> startOperation(AdminClient admin);

    @Override
    protected final void runCommand(TillerClient client) {
      startOperation(client.getAdminClient()).join();
      printResult(Map.of(), "Accepted. 'tiller cluster status --shards' shows the result.");
    }
  }

  @Command(
      name = "split-shard",
      description = "Split a shard now. Busy and large shards split by themselves.",
      footer = "  tiller cluster split-shard 4")
  static final class SplitCommand extends ShardCommand {
    @Option(
        names = "--parts",
        paramLabel = "COUNT",
        description = "The number of parts, from 2 to 64 (default: ${DEFAULT-VALUE}).")
    private int partCount = 2;

    @Override
    CompletableFuture<Void> startOperation(AdminClient admin) {
      return admin.splitShardIntoParts(shardId, partCount);
    }
  }

  @Command(
      name = "move-replica",
      description = "Move a shard's replica. Balancing may move it back.",
      footer = "  tiller cluster move-replica 4 --from 1 --to 5")
  static final class MoveCommand extends ShardCommand {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "BROKER",
        description = "The ID of the broker that has the replica.")
    private int sourceBrokerId;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "BROKER",
        description = "The ID of the broker that gets it.")
    private int targetBrokerId;

    @Override
    CompletableFuture<Void> startOperation(AdminClient admin) {
      return admin.moveReplica(shardId, sourceBrokerId, targetBrokerId);
    }
  }

  @Command(
      name = "transfer-leader",
      description = "Change a shard's leader. Balancing may change it back.",
      footer = "  tiller cluster transfer-leader 4 --to 2")
  static final class TransferCommand extends ShardCommand {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "BROKER",
        description = "The ID of a broker that has a replica.")
    private int targetBrokerId;

    @Override
    CompletableFuture<Void> startOperation(AdminClient admin) {
      return admin.transferLeader(shardId, targetBrokerId);
    }
  }
}
