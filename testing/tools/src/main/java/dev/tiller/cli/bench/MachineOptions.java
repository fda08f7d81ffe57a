package dev.tiller.cli.bench;

import dev.tiller.localcluster.ChildProcess;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the disk and the client's CPUs for a measurement. */
public final class MachineOptions {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Where the brokers' temporary directory is created (default: ${DEFAULT-VALUE}).")
  private Path dataDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--client-cpus",
      paramLabel = "LIST",
      description = "The CPUs of this process, such as 12-23.")
  private @Nullable String clientCpus;

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public void pinCurrentProcess() {
    if (clientCpus != null) {
      ChildProcess.pinCurrentProcess(clientCpus);
    }
  }
}
