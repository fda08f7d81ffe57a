package dev.tiller.verifier.scenario;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The user's options for a scenario.
 *
 * @param scale multiplies the scenario's counts and rates; 1 is the documented size
 * @param brokerOverrides applies the user's CPU lists, JVM flags and settings
 */
public record ScenarioContext(
    double scale, Path temporaryParent, Consumer<LocalBroker> brokerOverrides) {
  private static final int MIN_CLIENT_CPU_COUNT = 4;
  private static final List<String> MEMORY_FLAGS =
      List.of("-Xms1g", "-Xmx1g", "-XX:+AlwaysPreTouch", "-XX:MaxDirectMemorySize=512m");
  private static final List<String> LARGE_MEMORY_FLAGS =
      List.of("-Xms3g", "-Xmx3g", "-XX:MaxDirectMemorySize=3g");

  /** Multiplies a count or rate by the scale. The result is at least 1. */
  public int applyScale(long value) {
    return Math.toIntExact(Math.max(1, Math.round(value * scale)));
  }

  /** Starts brokers with 1 GiB of heap each. */
  public LocalCluster startCluster(int brokerCount) throws IOException {
    return startCluster(brokerCount, broker -> {});
  }

  /** Starts brokers with 1 GiB of heap each, unless {@code customizer} changes it. */
  public LocalCluster startCluster(int brokerCount, Consumer<LocalBroker> customizer)
      throws IOException {
    return createClusterBuilder(brokerCount, customizer).start();
  }

  /** Prepares {@link #startCluster(int, Consumer)} for further options. */
  public LocalCluster.Builder createClusterBuilder(
      int brokerCount, Consumer<LocalBroker> customizer) {
    return LocalCluster.builder(brokerCount)
        .temporaryParent(temporaryParent)
        .configureBrokers(broker -> broker.addJvmFlags(MEMORY_FLAGS))
        .configureBrokers(customizer)
        .configureBrokers(brokerOverrides);
  }

  /** Starts brokers with 3 GiB of heap each, as {@code tiller bench} does. */
  public LocalCluster startLargeHeapCluster(int brokerCount) throws IOException {
    return startLargeHeapCluster(brokerCount, broker -> {});
  }

  /** Does the same, and applies {@code customizer} to each broker. */
  public LocalCluster startLargeHeapCluster(int brokerCount, Consumer<LocalBroker> customizer)
      throws IOException {
    return startCluster(
        brokerCount, customizer.andThen(broker -> broker.addJvmFlags(LARGE_MEMORY_FLAGS)));
  }

  /** Starts brokers on one CPU each, and moves this process to the other CPUs if enough remain. */
  public LocalCluster startOneCoreCluster(int brokerCount) throws IOException {
    List<String> cpus = ChildProcess.listAllowedCpus().stream().map(String::valueOf).toList();
    if (cpus.size() >= brokerCount + MIN_CLIENT_CPU_COUNT) {
      ChildProcess.pinCurrentProcess(String.join(",", cpus.subList(brokerCount, cpus.size())));
    }
    // On one CPU, the JVM would select the serial collector.
    return startCluster(
        brokerCount,
        broker ->
            broker
                .pinToCpus(cpus.get(broker.getIndex() % cpus.size()))
                .addJvmFlags(List.of("-XX:+AlwaysActAsServerClassMachine")));
  }

  /** Connects a run of {@code workload}, with queues of its own, without starting it. */
  public LoadRun connectLoad(LocalCluster cluster, WorkloadBuilder workload) {
    return LoadRun.connect(LoadPlan.create(workload.build()), cluster.getBootstrap());
  }

  /** Runs the main job until the brokers' code is compiled, as it is in a running service. */
  public void warmUp(LocalCluster cluster, ScenarioReport report) {
    report.expectVerified(
        runLoad(cluster, new WorkloadBuilder("warmup").setLoad(applyScale(10_000), 0, 15)));
  }

  /** Runs {@code workload} to its end and verifies it. */
  public LoadResult runLoad(LocalCluster cluster, WorkloadBuilder workload) {
    return runLoad(cluster, LoadPlan.create(workload.build()));
  }

  /** Runs {@code plan} to its end and verifies it. */
  public LoadResult runLoad(LocalCluster cluster, LoadPlan plan) {
    try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap())) {
      run.prepareAndStart();
      return run.finishAndVerify();
    }
  }
}
