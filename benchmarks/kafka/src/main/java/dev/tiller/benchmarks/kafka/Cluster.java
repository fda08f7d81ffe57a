package dev.tiller.benchmarks.kafka;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** Three KRaft processes on 127.0.0.1, each both broker and controller, with node IDs 1 to 3. */
final class Cluster {
  static final int BROKER_COUNT = 3;
  private static final String HOST = "127.0.0.1";

  private final Options options;
  private final Path dataDirectory = Files.createTempDirectory("kafka-baseline-");
  private final int[] ports = findFreePorts(2 * BROKER_COUNT);
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<Process> brokers = new ArrayList<>();
  private final double[] brokerCpuSeconds = new double[BROKER_COUNT];
  private final long[] brokerWrittenBytes = new long[BROKER_COUNT];

  Cluster(Options options) throws IOException {
    this.options = options;
  }

  void start() throws IOException, InterruptedException {
    String clusterId = Uuid.randomUuid().toString();
    for (int nodeId = 1; nodeId <= BROKER_COUNT; nodeId++) {
      startJava(
          nodeId,
          "",
          "kafka.tools.StorageTool",
          "format",
          "--cluster-id",
          clusterId,
          "--config",
          writeConfig(nodeId),
          "--feature",
          "transaction.version=" + options.getInt("transaction-version"));
    }
    for (int nodeId = 1; nodeId <= BROKER_COUNT; nodeId++) {
      if (processes.get(nodeId - 1).waitFor() != 0) {
        throw new IOException("storage format failed: " + Files.readString(getLogPath(nodeId)));
      }
      String jvmFlags =
          options.getString("broker-jvm-flags")
              + " -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages";
      brokers.add(startJava(nodeId, jvmFlags, "kafka.Kafka", getConfigPath(nodeId).toString()));
    }
  }

  String getBootstrapServers() {
    return IntStream.range(0, BROKER_COUNT)
        .mapToObj(index -> HOST + ":" + ports[index])
        .collect(Collectors.joining(","));
  }

  /** Returns user plus system CPU time of all brokers. A killed broker retains its last sample. */
  double readCpuSeconds() throws IOException {
    double totalSeconds = 0;
    for (int index = 0; index < BROKER_COUNT; index++) {
      if (brokers.get(index).isAlive()) {
        brokerCpuSeconds[index] = readProcessCpuSeconds(brokers.get(index).pid());
      }
      totalSeconds += brokerCpuSeconds[index];
    }
    return totalSeconds;
  }

  /**
   * Returns the bytes that all brokers wrote to storage. A killed broker retains its last sample.
   */
  long readWrittenBytes() throws IOException {
    for (int index = 0; index < BROKER_COUNT; index++) {
      if (brokers.get(index).isAlive()) {
        Properties counters = new Properties();
        counters.load(
            new StringReader(
                Files.readString(Path.of("/proc/" + brokers.get(index).pid() + "/io"))));
        brokerWrittenBytes[index] = Long.parseLong(counters.getProperty("write_bytes"));
      }
    }
    return Arrays.stream(brokerWrittenBytes).sum();
  }

  /** Returns utime + stime from /proc/[pid]/stat, which counts in ticks of 10 ms. */
  static double readProcessCpuSeconds(long pid) throws IOException {
    String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", 0);
    return (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / 100.0;
  }

  /** Sends SIGKILL to the broker with {@code nodeId}. */
  void killBroker(int nodeId) throws IOException {
    readCpuSeconds();
    readWrittenBytes();
    brokers.get(nodeId - 1).destroyForcibly();
  }

  void printLogs() throws IOException {
    for (int nodeId = 1; nodeId <= brokers.size(); nodeId++) {
      Files.readAllLines(getLogPath(nodeId)).stream().limit(40).forEach(System.err::println);
    }
  }

  /** Kills every process that this instance started and deletes the data directory. */
  void stop() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private String writeConfig(int nodeId) throws IOException {
    Properties config = new Properties();
    config.put("node.id", String.valueOf(nodeId));
    config.put("process.roles", "broker,controller");
    config.put(
        "listeners",
        "PLAINTEXT://"
            + HOST
            + ":"
            + ports[nodeId - 1]
            + ",CONTROLLER://"
            + HOST
            + ":"
            + ports[BROKER_COUNT + nodeId - 1]);
    config.put("controller.listener.names", "CONTROLLER");
    config.put(
        "controller.quorum.voters",
        IntStream.range(0, BROKER_COUNT)
            .mapToObj(index -> (index + 1) + "@" + HOST + ":" + ports[BROKER_COUNT + index])
            .collect(Collectors.joining(",")));
    config.put("log.dirs", dataDirectory.resolve("broker-" + nodeId).toString());
    config.put("auto.create.topics.enable", "false");
    config.put("min.insync.replicas", "2");
    config.put("offsets.topic.num.partitions", "12");
    config.put("transaction.state.log.num.partitions", "12");
    config.put("num.network.threads", "3");
    config.put("num.io.threads", options.isFsyncEnabled() ? "16" : "4");
    config.put("num.replica.fetchers", options.isFsyncEnabled() ? "8" : "2");
    config.put("replica.fetch.max.bytes", "8388608");
    config.put("replica.fetch.response.max.bytes", "33554432");
    config.put("message.max.bytes", "8388608");
    config.put("socket.send.buffer.bytes", "-1");
    config.put("socket.receive.buffer.bytes", "-1");
    config.put("replica.socket.receive.buffer.bytes", "-1");
    config.put("add.partitions.to.txn.retry.backoff.ms", "1");
    config.put("transaction.partition.verification.enable", "false");
    config.put("group.coordinator.append.linger.ms", "0");
    if (options.isFsyncEnabled()) {
      config.put("log.flush.interval.messages", "1");
    }
    config.putAll(options.getMap("broker-config"));
    try (Writer writer = Files.newBufferedWriter(getConfigPath(nodeId))) {
      config.store(writer, null);
    }
    return getConfigPath(nodeId).toString();
  }

  private Process startJava(int nodeId, String jvmFlags, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "-c",
                options.getString("broker-cpus").split(":", 0)[nodeId - 1],
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-UsePerfData",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                System.getProperty("java.class.path")));
    if (!jvmFlags.isBlank()) {
      command.addAll(List.of(jvmFlags.trim().split(" +")));
    }
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(getLogPath(nodeId).toFile())
            .start();
    processes.add(process);
    return process;
  }

  private Path getConfigPath(int nodeId) {
    return dataDirectory.resolve("broker-" + nodeId + ".properties");
  }

  private Path getLogPath(int nodeId) {
    return dataDirectory.resolve("broker-" + nodeId + ".log");
  }

  private static int[] findFreePorts(int portCount) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    for (int index = 0; index < portCount; index++) {
      sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    }
    int[] freePorts = sockets.stream().mapToInt(ServerSocket::getLocalPort).toArray();
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    return freePorts;
  }
}
