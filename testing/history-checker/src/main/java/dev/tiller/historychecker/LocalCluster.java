package dev.tiller.historychecker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tiller.client.TillerClient;
import dev.tiller.verifier.fault.FaultInjector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Broker processes, with IDs from 1. Signals go only to processes that this class started. */
@SuppressWarnings("FutureReturnValueIgnored") // The history records the outcomes that matter.
final class LocalCluster {
  private static final String ADVERTISED_HOST = "broker.history.test";
  final ProxyNetwork network = new ProxyNetwork();

  /** The brokers that may exit, because their disk is full. */
  final Set<Integer> expectedExits = ConcurrentHashMap.newKeySet();

  private final Config config;
  private final History history;
  private final String name;
  private final int basePort;
  private final int brokerCount;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final Map<Integer, FaultInjector> disks = new HashMap<>();
  private final Map<Integer, Path> previousDistributions = new ConcurrentHashMap<>();
  private boolean closed;

  private LocalCluster(Config config, History history, String name, int basePort, int brokerCount)
      throws IOException {
    this.config = config;
    this.history = history;
    this.name = name;
    this.basePort = basePort;
    this.brokerCount = brokerCount;
    for (int source = 0; source <= brokerCount; source++) {
      Files.writeString(
          getHostsFile(source),
          ProxyNetwork.getProxyHost(source) + " " + ADVERTISED_HOST + "\n127.0.0.1 localhost\n");
      for (int broker : getBrokerIds()) {
        network.startProxy(
            new ProxyNetwork.Link(source, broker),
            getAdvertisedPort(broker),
            getListenPort(broker));
      }
    }
    for (int broker : getBrokerIds()) {
      disks.put(broker, new FaultInjector(getDataDirectory(broker), getListenPort(broker)));
      getDisk(broker).recordUnsyncedWrites();
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  static LocalCluster createCluster(Config config, History history) throws IOException {
    LocalCluster cluster =
        new LocalCluster(config, history, "broker", config.basePort(), config.brokerCount());
    runCommand(
        config.distribution().resolve("bin/tiller").toString(),
        "security",
        "init",
        "--dir",
        cluster.getSecurityDirectory().toString(),
        "--hosts",
        ADVERTISED_HOST + ",localhost,127.0.0.1");
    Path previous = config.previousDistribution();
    if (previous != null) {
      cluster.getBrokerIds().forEach(broker -> cluster.previousDistributions.put(broker, previous));
    }
    return cluster;
  }

  /** Destroys this cluster, and returns one of empty, stopped brokers at other addresses. */
  LocalCluster createReplacement(int replacementBrokerCount) throws IOException {
    close();
    getBrokerIds().forEach(broker -> deleteDirectory(getDataDirectory(broker)));
    return new LocalCluster(
        config, history, "restored", basePort + 3 * brokerCount, replacementBrokerCount);
  }

  List<Integer> getBrokerIds() {
    return IntStream.rangeClosed(1, brokerCount).boxed().toList();
  }

  List<String> getAddresses() {
    return getBrokerIds().stream()
        .map(broker -> ADVERTISED_HOST + ":" + getAdvertisedPort(broker))
        .toList();
  }

  String getHttpAddress(int broker) {
    return "127.0.0.1:" + (getAdvertisedPort(broker) + 2);
  }

  Path getSecurityDirectory() {
    return config.dataDirectory().resolve("security");
  }

  Path getCaFile() {
    return getSecurityDirectory().resolve("ca.pem");
  }

  Path getDataDirectory(int broker) {
    return config.dataDirectory().resolve(name + "-" + broker);
  }

  FaultInjector getDisk(int broker) {
    return requireNonNull(disks.get(broker));
  }

  TillerClient connectClient(@Nullable String token, Duration timeout) {
    var builder =
        TillerClient.builder(String.join(",", getAddresses()))
            .sendTimeout(timeout)
            .requestTimeout(timeout);
    return (token == null ? builder : builder.token(token).tlsCaFile(getCaFile())).build();
  }

  /** Makes {@code broker} run the current release from its next start. */
  void upgradeBroker(int broker) {
    previousDistributions.remove(broker);
  }

  /** Starts {@code broker} unless it is running. An exit that was not requested is recorded. */
  synchronized void startBroker(int broker) {
    if (closed || processes.containsKey(broker)) {
      return;
    }
    ProcessBuilder builder =
        new ProcessBuilder(createCommand(broker))
            .redirectErrorStream(true)
            .redirectOutput(
                Redirect.appendTo(
                    config.outputDirectory().resolve(name + "-" + broker + ".log").toFile()));
    try {
      // A killed JVM leaves its extracted native libraries in java.io.tmpdir.
      Path temporaryDirectory = config.dataDirectory().resolve("tmp-" + broker);
      deleteDirectory(temporaryDirectory);
      Files.createDirectories(temporaryDirectory);
      builder.environment().putAll(getDisk(broker).getEnvironment());
      builder
          .environment()
          .put(
              "TILLER_JAVA_OPTS",
              "-Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
                  + " -XX:-UsePerfData -Djava.io.tmpdir="
                  + temporaryDirectory
                  + " -Djdk.net.hosts.file="
                  + getHostsFile(broker));
      builder.environment().put("TILLER_LOG_LEVEL", "INFO");
      Process process = builder.start();
      processes.put(broker, process);
      process
          .onExit()
          .thenRun(
              () -> {
                if (processes.remove(broker, process)) {
                  history
                      .startEvent(expectedExits.contains(broker) ? "expected_exit" : "broker_exit")
                      .put("broker", broker)
                      .put("status", process.exitValue())
                      .recordOutcome(null);
                }
              });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private List<String> createCommand(int broker) {
    Path distribution = previousDistributions.getOrDefault(broker, config.distribution());
    List<String> command =
        new ArrayList<>(
            List.of(
                distribution.resolve("bin/tiller").toString(),
                "broker",
                "run",
                "--data-dir",
                getDataDirectory(broker).toString(),
                "--listen",
                "127.0.0.1:" + getListenPort(broker),
                "--http-listen",
                getHttpAddress(broker),
                "--advertise",
                getAddresses().get(broker - 1),
                "--seeds",
                String.join(",", getAddresses()),
                "--set",
                "loop-count=" + config.loopCount()));
    if (broker <= config.brokerCpus().size()) {
      command.addAll(0, List.of("taskset", "-c", config.brokerCpus().get(broker - 1)));
    }
    command.addAll(
        config.secured()
            ? List.of("--security-dir", getSecurityDirectory().resolve("broker").toString())
            : List.of("--insecure"));
    if (!previousDistributions.containsKey(broker)) {
      command.addAll(List.of("--set", "control.planner.merge-delay-ms=2000"));
      config.brokerSettings().forEach(setting -> command.addAll(List.of("--set", setting)));
    }
    return command;
  }

  /** Sends SIGKILL if {@code forcibly}, otherwise SIGTERM, and waits for the processes to exit. */
  void stopBrokers(List<Integer> brokers, boolean forcibly) {
    List<Process> stopping =
        brokers.stream().map(processes::remove).filter(Objects::nonNull).toList();
    stopping.forEach(forcibly ? Process::destroyForcibly : Process::destroy);
    stopping.forEach(process -> process.onExit().join());
  }

  void sendSignal(int broker, String signal) {
    Process process = processes.get(broker);
    if (process != null) {
      runCommand("bash", "-c", "kill -" + signal + " " + process.pid());
    }
  }

  /** Pauses {@code broker} for 180 of every 200 ms, {@code cycleCount} times. */
  void starveBroker(int broker, int cycleCount) {
    Process process = processes.get(broker);
    if (process != null) {
      String cycle = "kill -STOP $0; sleep 0.18; kill -CONT $0; sleep 0.02;";
      runCommand("bash", "-c", cycle.repeat(cycleCount), Long.toString(process.pid()));
    }
  }

  /** Runs eight busy loops on the core of {@code broker}, and waits for them to end. */
  void runBusyLoops(int broker, int durationSeconds) {
    String loop = "timeout " + durationSeconds + " sh -c 'while :; do :; done' & ";
    runCommand(
        "taskset",
        "-c",
        config.brokerCpus().get(broker - 1),
        "bash",
        "-c",
        loop.repeat(8) + "wait");
  }

  static void deleteDirectory(Path directory) {
    runCommand("rm", "-rf", directory.toString());
  }

  static void runCommand(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      int status = process.onExit().join().exitValue();
      if (status != 0) {
        throw new IllegalStateException(
            List.of(command) + " exited with status " + status + ": " + output);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private synchronized void close() {
    closed = true;
    stopBrokers(getBrokerIds(), true);
  }

  private int getAdvertisedPort(int broker) {
    return basePort + 3 * (broker - 1);
  }

  private int getListenPort(int broker) {
    return getAdvertisedPort(broker) + 1;
  }

  private Path getHostsFile(int node) {
    return config.dataDirectory().resolve("hosts-" + node);
  }
}
