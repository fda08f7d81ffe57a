package dev.tiller.localcluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One broker of a {@link LocalCluster}: its configuration and its current process. A change of
 * configuration applies from the next start. One thread at a time may configure or start it.
 */
public final class LocalBroker {
  /** The main class of the {@code tiller} command. */
  public static final String MAIN_CLASS = "dev.tiller.cli.Tiller";

  private static final Logger LOGGER = LoggerFactory.getLogger(LocalBroker.class);
  private static final List<String> DEFAULT_JVM_FLAGS =
      List.of(
          "-Xmx1g",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseTransparentHugePages",
          "-XX:G1HeapRegionSize=8m",
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000",
          "-XX:MaxInlineLevel=9",
          "--enable-native-access=ALL-UNNAMED",
          "-Dfile.encoding=UTF-8");
  private static final int LOG_TAIL_LINE_COUNT = 40;

  /** A normal exit, and the ends by SIGHUP, SIGINT, SIGKILL and SIGTERM. */
  private static final Set<Integer> EXTERNAL_STOP_EXIT_CODES = Set.of(0, 129, 130, 137, 143);

  private final int index;
  private final int port;
  private final Path dataDirectory;
  private final List<String> seeds;
  private final List<String> jvmFlags = new ArrayList<>(DEFAULT_JVM_FLAGS);
  private final List<String> commandPrefix = new ArrayList<>();
  private final List<String> arguments = new ArrayList<>();
  private final Map<String, String> settings = new LinkedHashMap<>();
  private final Map<String, String> environment = new LinkedHashMap<>();
  private String classPath = ChildProcess.getClassPath();
  private volatile boolean reportsCrashes = true;
  private final String address;
  private volatile boolean crashed;
  private volatile @Nullable ChildProcess process;

  /** The cluster fills {@code seeds} before the first start. */
  LocalBroker(int index, int port, Path clusterDirectory, List<String> seeds) {
    this.index = index;
    this.port = port;
    this.dataDirectory = clusterDirectory.resolve("broker-" + index);
    this.seeds = seeds;
    this.address = Ports.HOST + ":" + port;
  }

  /** Adds JVM flags. A later flag overrides an earlier one, such as the default {@code -Xmx1g}. */
  public LocalBroker addJvmFlags(List<String> flags) {
    jvmFlags.addAll(flags);
    return this;
  }

  /** Selects the release that the broker runs. */
  public LocalBroker setClassPath(String newClassPath) {
    classPath = newClassPath;
    return this;
  }

  /** Adds a wrapper program, which must replace itself with the rest of the command. */
  public LocalBroker addCommandPrefix(List<String> prefix) {
    commandPrefix.addAll(prefix);
    return this;
  }

  /** Restricts the broker to {@code cpuList}, in the syntax of taskset. */
  public LocalBroker pinToCpus(String cpuList) {
    return addCommandPrefix(List.of("taskset", "-c", cpuList));
  }

  /** Adds arguments of {@code tiller broker run}. */
  public LocalBroker addArguments(List<String> addedArguments) {
    arguments.addAll(addedArguments);
    return this;
  }

  public LocalBroker setZone(String zone) {
    return addArguments(List.of("--zone", zone));
  }

  /** Passes {@code --set name=value}. */
  public LocalBroker putSetting(String name, String value) {
    settings.put(name, value);
    return this;
  }

  public LocalBroker putEnvironment(Map<String, String> variables) {
    environment.putAll(variables);
    return this;
  }

  /** Leaves it to the caller, which injects faults that halt the broker, to judge its exits. */
  public void disableCrashReports() {
    reportsCrashes = false;
  }

  public int getIndex() {
    return index;
  }

  /** Returns the loopback port of the client protocol. The HTTP port follows it. */
  public int getPort() {
    return port;
  }

  /** Returns the advertised address. */
  public String getAddress() {
    return address;
  }

  public String getHttpUrl() {
    return "http://" + Ports.HOST + ":" + (port + 1);
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  /** Returns the log file, which is outside the data directory. */
  public Path getLogFile() {
    return dataDirectory.resolveSibling("broker-" + index + ".log");
  }

  /** Returns the command that starts or restarts the broker, from any working directory. */
  public List<String> buildCommand() {
    List<String> runArguments = new ArrayList<>(List.of("broker", "run"));
    runArguments.addAll(List.of("--data-dir", dataDirectory.toString()));
    runArguments.addAll(List.of("--listen", Ports.HOST + ":" + port));
    runArguments.addAll(List.of("--http-listen", Ports.HOST + ":" + (port + 1)));
    runArguments.addAll(List.of("--advertise", address));
    runArguments.addAll(List.of("--seeds", String.join(",", seeds)));
    settings.forEach((name, value) -> runArguments.addAll(List.of("--set", name + "=" + value)));
    runArguments.addAll(arguments);
    List<String> command = new ArrayList<>(commandPrefix);
    command.addAll(ChildProcess.buildJavaCommand(classPath, jvmFlags, MAIN_CLASS, runArguments));
    return command;
  }

  /** Starts a process, without waiting for it to become ready. */
  public void start() {
    if (isAlive()) {
      throw new IllegalStateException(this + " is already running");
    }
    ChildProcess started = ChildProcess.start(buildCommand(), environment, getLogFile());
    started.onUnrequestedExit(this::onUnrequestedExit);
    process = started;
  }

  /** Returns whether any process of this broker has exited by itself with an error. */
  public boolean hasCrashed() {
    return crashed;
  }

  /** Returns the process of the latest start, to kill, pause, resume or terminate it. */
  public ChildProcess getProcess() {
    ChildProcess current = process;
    if (current == null) {
      throw new IllegalStateException(this + " was never started");
    }
    return current;
  }

  public boolean isAlive() {
    ChildProcess current = process;
    return current != null && current.isAlive();
  }

  /** Returns the last lines of the log. */
  public String readLogTail() {
    try {
      List<String> lines =
          new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void onUnrequestedExit(int exitCode) {
    if (reportsCrashes && !EXTERNAL_STOP_EXIT_CODES.contains(exitCode)) {
      crashed = true;
      LOGGER.warn("{} exited with code {}. Its log ends with:", this, exitCode);
      readLogTail().lines().forEach(line -> LOGGER.warn("  {}", line.strip()));
    }
  }

  @Override
  public String toString() {
    return "broker-" + index + " (" + address + ")";
  }
}
