package dev.tiller.historychecker;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Command-line arguments and HISTORY_* environment variables. README.md describes them. */
record Config(
    Path distribution,
    long seed,
    int durationSeconds,
    Path outputDirectory,
    Path dataDirectory,
    @Nullable Path previousDistribution,
    int basePort,
    int brokerCount,
    int replicaCount,
    int sendsPerSecond,
    List<String> faultNames,
    List<String> brokerSettings,
    List<String> brokerCpus,
    boolean secured,
    int bulkSendsPerSecond,
    int backlogCount,
    int loopCount,
    int maxShardCount,
    int reconfigureIntervalMs) {

  static Config parseArguments(String[] arguments) {
    String previousDistribution = System.getenv("HISTORY_UPGRADE_FROM");
    return new Config(
        Path.of(arguments[0]),
        Long.parseLong(arguments[1]),
        Integer.parseInt(arguments[2]),
        Path.of(arguments[3]),
        Path.of(arguments[4]),
        previousDistribution == null ? null : Path.of(previousDistribution),
        getInteger("HISTORY_BASE_PORT", 10000),
        getInteger("HISTORY_BROKER_COUNT", 5),
        getInteger("HISTORY_REPLICA_COUNT", 3),
        getInteger("HISTORY_SENDS_PER_SECOND", 150),
        getList("HISTORY_FAULTS"),
        getList("HISTORY_BROKER_SETTINGS"),
        getList("HISTORY_BROKER_CPUS"),
        getInteger("HISTORY_SECURED", 1) != 0,
        getInteger("HISTORY_BULK_SENDS_PER_SECOND", 600),
        getInteger("HISTORY_BACKLOG_COUNT", 15_000),
        getInteger("HISTORY_LOOP_COUNT", 2),
        getInteger("HISTORY_MAX_SHARD_COUNT", 60),
        getInteger("HISTORY_RECONFIGURE_INTERVAL_MS", 1000));
  }

  private static int getInteger(String name, int defaultValue) {
    String value = System.getenv(name);
    return value == null ? defaultValue : Integer.parseInt(value);
  }

  private static List<String> getList(String name) {
    return Arrays.stream(System.getenv().getOrDefault(name, "").split(","))
        .filter(item -> !item.isEmpty())
        .toList();
  }
}
