package dev.tiller.cli.dev;

import dev.tiller.cli.backup.RestoreSource;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.protocol.FeatureLevel;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code tiller dev} command. */
@Command(
    name = "dev",
    description = {
      "Run a local cluster in the foreground, new or existing.",
      "Once it is ready, DIR/cluster.json describes each broker. A killed broker is not restarted."
    },
    footerHeading = "%nExample:%n",
    footer = "  tiller dev --brokers 3 --data-dir /tmp/tiller --base-port 7400")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class DevCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private LocalClusterOptions clusterOptions;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The number of brokers (default: ${DEFAULT-VALUE}).")
  private int brokerCount = 3;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Broker i has its data in DIR/broker-i (default: ${DEFAULT-VALUE}).")
  private Path dataDirectory = Path.of("tiller-data");

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "Broker i listens on P+10i, and on P+10i+1 for HTTP (default: ${DEFAULT-VALUE}).")
  private int basePort = 7400;

  @ArgGroup(exclusive = false, heading = "%nRestore into an empty data directory:%n")
  private @Nullable RestoreSource restore;

  @Option(names = "--json", description = "Print the content of cluster.json.")
  private boolean json;

  record BrokerEntry(
      long pid,
      String address,
      String httpUrl,
      String dataDir,
      String logFile,
      List<String> command) {
    static BrokerEntry describeBroker(LocalBroker broker) {
      return new BrokerEntry(
          broker.getProcess().getPid(),
          broker.getAddress(),
          broker.getHttpUrl(),
          broker.getDataDirectory().toString(),
          broker.getLogFile().toString(),
          broker.buildCommand());
    }
  }

  record ClusterFile(List<BrokerEntry> brokers) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster.Builder builder =
        LocalCluster.builder(brokerCount)
            .directory(dataDirectory)
            .basePort(basePort)
            .configureBrokers(clusterOptions::configureBroker)
            .gracefulShutdown();
    if (restore != null) {
      builder.restoreFrom(
          restore.toOptions(Math.min(brokerCount, 3)),
          progress ->
              spec.commandLine().getErr().println(RestoreSource.describeProgress(progress)));
    }
    Path lockFile = Files.createDirectories(dataDirectory).resolve("dev.lock");
    try (FileChannel lock =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw new IllegalStateException("another tiller dev is using " + dataDirectory);
      }
      Path clusterFile = dataDirectory.resolve("cluster.json");
      Files.deleteIfExists(clusterFile);
      spec.commandLine().getErr().printf("Starting %d brokers in %s%n", brokerCount, dataDirectory);
      try (LocalCluster cluster = builder.start()) {
        finalizeUpgrade(cluster);
        ClusterFile content =
            new ClusterFile(
                cluster.getBrokers().stream().map(BrokerEntry::describeBroker).toList());
        Json.writeFile(clusterFile, content);
        printCluster(content);
        // Only a signal ends the command. The cluster's shutdown hook then stops the brokers.
        new CountDownLatch(1).await();
      }
    }
    return ExitCode.OK;
  }

  /** The directory may hold a cluster of the previous release. */
  private void finalizeUpgrade(LocalCluster cluster) {
    try (TillerClient client =
        cluster.createClientBuilder().requestTimeout(Duration.ofMinutes(1)).build()) {
      AdminClient admin = client.getAdminClient();
      if (admin.getClusterStatus(false).join().featureLevel() < FeatureLevel.MAX) {
        spec.commandLine().getErr().printf("Upgrading to feature level %d%n", FeatureLevel.MAX);
        // The controller's first heartbeat from a ready broker may still be on its way.
        Waiting.waitUntil(
            () ->
                admin.getClusterStatus(false).join().brokers().stream()
                    .allMatch(ClusterStatus.Broker::up),
            Duration.ofSeconds(30));
        admin.upgradeCluster().join();
      }
    }
  }

  private void printCluster(ClusterFile content) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.formatLine(content));
      return;
    }
    for (BrokerEntry broker : content.brokers()) {
      out.printf(
          "%s  %s  pid %d  %s%n",
          broker.address(), broker.httpUrl(), broker.pid(), broker.logFile());
    }
    out.println("The cluster is ready. Press Ctrl-C to stop it.");
  }
}
