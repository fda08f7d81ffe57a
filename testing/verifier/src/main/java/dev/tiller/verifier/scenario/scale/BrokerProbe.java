package dev.tiller.verifier.scenario.scale;

import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.DoubleStream;

/** Measures the resources that the running brokers of a local cluster use. Its methods block. */
public final class BrokerProbe implements AutoCloseable {
  /** 1 GiB of heap and 1 GiB of native memory. */
  private static final double MAX_RESIDENT_MIB = 2048;

  private static final double BYTES_PER_MIB = 1 << 20;

  private final LocalCluster cluster;
  private final TillerClient client;

  public BrokerProbe(LocalCluster cluster) {
    this.cluster = cluster;
    client =
        TillerClient.builder(cluster.getBootstrap()).requestTimeout(Duration.ofMinutes(1)).build();
  }

  TillerClient getClient() {
    return client;
  }

  /** Returns the value of a metric on each running broker. */
  DoubleStream readMetric(String name) {
    return listRunningBrokers().stream().mapToDouble(broker -> readMetric(broker, name));
  }

  double readMetric(LocalBroker broker, String name) {
    return client
        .getAdminClient()
        .getBrokerMetrics(broker.getAddress())
        .join()
        .values()
        .getOrDefault(name, Double.NaN);
  }

  /**
   * Returns the largest size of a broker's reachable objects. A histogram counts them during its
   * garbage collection, whereas a metric would also count what is allocated before it is read.
   */
  double measureLiveHeapMib() {
    long maxBytes = 0;
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    for (LocalBroker broker : listRunningBrokers()) {
      String pid = Long.toString(broker.getProcess().getPid());
      String histogram = ChildProcess.runUtility(jcmd, pid, "GC.class_histogram").strip();
      // The last line is "Total <instances> <bytes>".
      maxBytes =
          Math.max(maxBytes, Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1)));
    }
    return maxBytes / BYTES_PER_MIB;
  }

  /** Like {@link #measureLiveHeapMib}, once checkpoints have emptied an idle cluster's buffers. */
  public double measureIdleHeapMib() {
    Waiting.waitUntil(
        () ->
            readMetric("tiller.replication.buffer.bytes").allMatch(bytes -> bytes < BYTES_PER_MIB),
        Duration.ofMinutes(2));
    return measureLiveHeapMib();
  }

  /** Returns the size of the largest data directory. */
  double measureDiskMib() {
    return cluster.getBrokers().stream()
        .mapToDouble(
            broker -> Directories.computeSizeBytes(broker.getDataDirectory()) / BYTES_PER_MIB)
        .max()
        .orElseThrow();
  }

  /** Checks the highest resident memory that any running broker process has ever had. */
  void checkResidentMemory(ScenarioReport report, String namePrefix) throws IOException {
    report.expectAtMost(
        namePrefix + ".peak_resident_mib", readMaxStatusMib("VmHWM"), MAX_RESIDENT_MIB);
  }

  /**
   * Returns the largest resident anonymous memory of a broker. The heap is resident from the start,
   * so this value changes only with native memory.
   */
  public double measureResidentMib() throws IOException {
    return readMaxStatusMib("RssAnon");
  }

  private double readMaxStatusMib(String fieldName) throws IOException {
    double maxKib = 0;
    for (LocalBroker broker : listRunningBrokers()) {
      Path status = Path.of("/proc", Long.toString(broker.getProcess().getPid()), "status");
      for (String line : Files.readAllLines(status)) {
        if (line.startsWith(fieldName + ":")) {
          maxKib = Math.max(maxKib, Double.parseDouble(line.replaceAll("\\D", "")));
        }
      }
    }
    return maxKib / 1024;
  }

  /**
   * Kills all brokers, runs {@code whileStopped} and starts them again.
   *
   * @return the seconds from the start of the processes until all were ready
   */
  double restartAllBrokers(Runnable whileStopped) {
    cluster.getBrokers().forEach(broker -> broker.getProcess().kill());
    whileStopped.run();
    return measureSeconds(
        () -> {
          cluster.getBrokers().forEach(LocalBroker::start);
          cluster.awaitReady();
        });
  }

  /** Like {@link #restartAllBrokers}, with none of their files left in the page cache. */
  double restartWithColdCache() {
    return restartAllBrokers(this::evictPageCache);
  }

  /** GNU dd with these operands drops the cached pages of a file, and needs no privilege. */
  private void evictPageCache() {
    ChildProcess.runUtility(
        "find",
        cluster.getDirectory().toString(),
        "-type",
        "f",
        "-exec",
        "dd",
        "if={}",
        "iflag=nocache",
        "count=0",
        "status=none",
        ";");
  }

  public static double measureSeconds(Runnable action) {
    long startNs = System.nanoTime();
    action.run();
    return (System.nanoTime() - startNs) / 1e9;
  }

  @Override
  public void close() {
    client.close(Duration.ZERO);
  }

  private List<LocalBroker> listRunningBrokers() {
    return cluster.getBrokers().stream().filter(LocalBroker::isAlive).toList();
  }
}
