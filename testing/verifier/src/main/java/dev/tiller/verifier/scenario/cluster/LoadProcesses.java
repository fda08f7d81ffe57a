package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.PartSummary;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs each part of a workload in a {@code tiller bench} process, which a fault can pause. */
final class LoadProcesses implements AutoCloseable {
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(5);
  private static final List<String> JVM_FLAGS =
      List.of("-Xmx2g", "-XX:ActiveProcessorCount=2", "-XX:+ExitOnOutOfMemoryError");

  private final Path directory;
  private final List<ChildProcess> processes = new ArrayList<>();

  /** Starts the processes, which create their queues and then wait for {@code startTime}. */
  LoadProcesses(LocalCluster cluster, WorkloadBuilder workload, int partCount, Instant startTime)
      throws IOException {
    directory = Files.createDirectory(cluster.getDirectory().resolve(workload.build().name()));
    Path workloadFile = directory.resolve("workload.json");
    workload.writeFile(workloadFile);
    for (int partIndex = 0; partIndex < partCount; partIndex++) {
      List<String> arguments =
          List.of(
              "bench",
              "--workload=" + workloadFile,
              "--bootstrap=" + cluster.getBootstrap(),
              "--parts=" + partCount,
              "--part=" + partIndex,
              "--start-at=" + startTime.getEpochSecond(),
              "--output=" + getSummaryFile(partIndex));
      processes.add(
          ChildProcess.start(
              ChildProcess.buildJavaCommand(JVM_FLAGS, LocalBroker.MAIN_CLASS, arguments),
              Map.of(),
              getLogFile(partIndex)));
    }
  }

  ChildProcess getProcess(int partIndex) {
    return processes.get(partIndex);
  }

  /** Waits for all parts to exit, and merges and verifies their summaries. */
  LoadResult finishAndVerify() throws IOException {
    List<PartSummary> summaries = new ArrayList<>();
    for (int partIndex = 0; partIndex < processes.size(); partIndex++) {
      ChildProcess process = processes.get(partIndex);
      Waiting.waitUntil(() -> !process.isAlive(), EXIT_TIMEOUT);
      Path summaryFile = getSummaryFile(partIndex);
      if (Files.notExists(summaryFile)) {
        throw new IllegalStateException(
            "%s was not written. The log of its process is:%n%s"
                .formatted(summaryFile, Files.readString(getLogFile(partIndex))));
      }
      summaries.add(Json.MAPPER.readValue(summaryFile.toFile(), PartSummary.class));
    }
    return LoadResult.mergeParts(summaries);
  }

  @Override
  public void close() {
    processes.forEach(ChildProcess::kill);
  }

  private Path getSummaryFile(int partIndex) {
    return directory.resolve("part-" + partIndex + ".json");
  }

  private Path getLogFile(int partIndex) {
    return directory.resolve("part-" + partIndex + ".log");
  }
}
