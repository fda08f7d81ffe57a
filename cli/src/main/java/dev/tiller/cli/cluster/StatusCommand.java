package dev.tiller.cli.cluster;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.Table;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.ClusterStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code tiller cluster status} command. */
@Command(
    name = "status",
    description = {
      "Show the brokers, their load, and each shard that is not healthy with the reason.",
      "If the controller is unavailable, it shows what each broker waits for, and fails."
    },
    footer = {"  tiller cluster status", "  tiller cluster status --shards --json"})
final class StatusCommand extends ClientCommand {
  /** A broker's own description, or why there is none. */
  private record BrokerView(
      int brokerId,
      String address,
      @Nullable BrokerDescription description,
      @Nullable String error) {}

  @Option(names = "--shards", description = "List the healthy shards too.")
  private boolean includeHealthyShards;

  @Override
  protected void runCommand(TillerClient client) {
    AdminClient admin = client.getAdminClient();
    CompletableFuture<Map<Integer, String>> addresses = admin.getBrokerAddresses();
    ClusterStatus status;
    try {
      status = admin.getClusterStatus(includeHealthyShards).join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof TillerException cause
          && (cause.getCode() == ErrorCode.UNAVAILABLE
              || cause.getCode() == ErrorCode.UNSUPPORTED_VERSION)) {
        printBrokerViews(collectBrokerViews(admin, addresses.join()));
        throw new TillerException(
            cause.getCode(), "the controller did not answer: " + cause.getDetail());
      }
      throw exception;
    }
    if (isJson()) {
      printJson(status);
    } else {
      printSummary(status);
      printBrokers(status.brokers());
      printShards(
          status.shards().stream()
              .sorted(Comparator.comparingInt(ClusterStatus.Shard::shardId))
              .toList());
    }
  }

  private void printSummary(ClusterStatus status) {
    long unhealthyCount =
        status.shards().stream()
            .filter(shard -> shard.health() != ClusterStatus.Health.HEALTHY)
            .count();
    printTable(
        new Table()
            .addRow("Cluster:", status.clusterId())
            .addRow(
                "Shards:",
                "%d of %d healthy"
                    .formatted(status.shardCount() - unhealthyCount, status.shardCount()))
            .addRow(
                "Replicas:",
                "%d per shard, %d of the controller"
                    .formatted(status.replicaCount(), status.controllerReplicaCount()))
            .addRow("Controller:", "broker " + status.controllerLeaderId())
            .addRow("Feature level:", describeLevel(status))
            .addRow("Balancing:", status.balancingEnabled() ? "on" : "off")
            .addRow("Queues:", status.queueCount()));
  }

  private void printBrokers(List<ClusterStatus.Broker> brokers) {
    Table table =
        new Table()
            .addRow(
                "BROKER",
                "ADDRESS",
                "ZONE",
                "RELEASE",
                "STATE",
                "LEADERS",
                "REPLICAS",
                "LEADER OPS/S",
                "REPLICA OPS/S",
                "STORED");
    for (ClusterStatus.Broker broker : brokers) {
      table.addRow(
          broker.brokerId(),
          broker.address(),
          broker.zone(),
          describeRelease(broker),
          describeState(broker),
          broker.leaderCount(),
          broker.replicaCount(),
          broker.leaderOperationsPerSecond(),
          broker.replicaOperationsPerSecond(),
          Table.formatSize(broker.storedBytes()));
    }
    printLine("");
    printTable(table);
    for (ClusterStatus.Broker broker : brokers) {
      if (!broker.fault().isEmpty()) {
        printLine("Broker %d: %s.".formatted(broker.brokerId(), broker.fault()));
      }
    }
  }

  private static String describeLevel(ClusterStatus status) {
    int level = status.featureLevel();
    if (status.requiredProtocolVersion() > level) {
      return "%d (rises to %d once every broker has confirmed the upgrade)"
          .formatted(level, status.requiredProtocolVersion());
    }
    return status.brokers().stream().allMatch(broker -> broker.maxProtocolVersion() > level)
        ? level + " (finalize the upgrade with 'tiller cluster upgrade')"
        : Integer.toString(level);
  }

  private static @Nullable String describeRelease(ClusterStatus.Broker broker) {
    if (!broker.release().isEmpty()) {
      return broker.release();
    }
    return broker.maxProtocolVersion() == 0 ? null : "protocol " + broker.maxProtocolVersion();
  }

  private static String describeState(ClusterStatus.Broker broker) {
    String state = broker.up() ? "up" : "down " + Durations.formatRounded(broker.heartbeatAge());
    state += broker.fault().isEmpty() ? "" : ", degraded";
    if (!broker.draining()) {
      return state;
    }
    return state + (broker.replicaCount() == 0 ? ", drained" : ", draining");
  }

  private void printShards(List<ClusterStatus.Shard> shards) {
    if (shards.isEmpty()) {
      return;
    }
    Table table =
        new Table().addRow("SHARD", "HEALTH", "LEADER", "REPLICAS", "OPS/S", "STORED", "REASON");
    for (ClusterStatus.Shard shard : shards) {
      table.addRow(
          shard.shardId(),
          shard.health(),
          shard.leaderId() == 0 ? null : shard.leaderId(),
          shard.replicaIds(),
          shard.operationsPerSecond(),
          Table.formatSize(shard.storedBytes()),
          shard.reason());
    }
    printLine("");
    printTable(table);
  }

  private List<BrokerView> collectBrokerViews(AdminClient admin, Map<Integer, String> addresses) {
    printNotice("The controller is unavailable. Asking each broker.");
    List<CompletableFuture<BrokerView>> views = new ArrayList<>();
    addresses.forEach(
        (brokerId, address) ->
            views.add(
                admin
                    .describeBroker(address)
                    .handle(
                        (description, failure) ->
                            new BrokerView(
                                brokerId,
                                address,
                                description,
                                failure == null ? null : failure.getMessage()))));
    return views.stream().map(CompletableFuture::join).toList();
  }

  private void printBrokerViews(List<BrokerView> views) {
    Table table = new Table().addRow("BROKER", "ADDRESS", "STATE");
    List<BrokerDescription> descriptions =
        views.stream().flatMap(view -> Stream.ofNullable(view.description())).toList();
    for (BrokerView view : views) {
      BrokerDescription description = view.description();
      table.addRow(view.brokerId(), view.address(), description == null ? view.error() : "up");
      if (description != null) {
        WaitReasons.groupShardIds(description.replicas(), descriptions)
            .forEach(
                (reason, shardIds) ->
                    table.addRow(
                        view.brokerId(), view.address(), reason.text() + ": shards " + shardIds));
      }
    }
    printResult(Map.of("broker_views", views), table);
  }
}
