package dev.tiller.cli.bench.interfaces;

import dev.tiller.cli.bench.MachineOptions;
import dev.tiller.cli.common.ByteCount;
import dev.tiller.cli.dev.LocalClusterOptions;
import dev.tiller.cli.security.SecuredClusters;
import dev.tiller.cli.security.SecurityFiles;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code tiller bench-interfaces} command. */
@Command(
    name = "bench-interfaces",
    description = "Time the Java client, the HTTP API and bulk send on a local cluster.",
    footerHeading = "%nExamples:%n",
    footer = "  tiller bench-interfaces --body-bytes 262144 --messages 1000")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchInterfacesCommand implements Callable<Integer> {
  /** The rate of each measured round, in ascending order. */
  record Result(String operation, boolean tls, List<Long> messagesPerSecond) {}

  private static final int BROKER_COUNT = 3;

  @Spec private CommandSpec spec;
  @Mixin private LocalClusterOptions clusterOptions;
  @Mixin private MachineOptions machineOptions;

  @Option(
      names = "--messages",
      paramLabel = "N",
      description = "Messages per trial (default: ${DEFAULT-VALUE}).")
  private int messageCount = 100_000;

  @Option(
      names = "--body-bytes",
      paramLabel = "SIZE",
      converter = ByteCount.class,
      description = "The size of a body (default: ${DEFAULT-VALUE}).")
  private int bodyBytes = 100;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Measured rounds after one warm-up round (default: ${DEFAULT-VALUE}).")
  private int roundCount = 3;

  @Option(names = "--tls", description = "Secure the cluster with TLS and tokens.")
  private boolean tls;

  @Option(names = "--json", description = "Print one line of JSON per operation.")
  private boolean json;

  @Override
  public Integer call()
      throws GeneralSecurityException, IOException, InterruptedException, ExecutionException {
    checkRange("--messages", messageCount, 1, 10_000_000);
    checkRange("--body-bytes", bodyBytes, MessageSet.INDEX_LENGTH, Limits.MAX_BODY_BYTES);
    checkRange("--rounds", roundCount, 1, 100);
    machineOptions.pinCurrentProcess();
    LocalCluster.Builder builder =
        LocalCluster.builder(BROKER_COUNT)
            .temporaryParent(machineOptions.getDataDirectory())
            .configureBrokers(clusterOptions::configureBroker);
    SecurityFiles security = new SecurityFiles(Files.createTempDirectory("tiller-security-"));
    try (LocalCluster cluster =
            (tls ? SecuredClusters.enableSecurity(builder, security) : builder).start();
        InterfaceTrials trials = new InterfaceTrials(cluster, tls ? security : null)) {
      List<Map<String, Long>> rounds = new ArrayList<>();
      for (int round = 0; round <= roundCount; round++) {
        rounds.add(trials.runTrials(messageCount, bodyBytes));
        spec.commandLine()
            .getErr()
            .printf("%s: %s%n", round == 0 ? "Warm-up" : "Round " + round, rounds.get(round));
      }
      for (String operation : rounds.get(0).keySet()) {
        printResult(
            new Result(
                operation,
                tls,
                rounds.stream().skip(1).map(rates -> rates.get(operation)).sorted().toList()));
      }
    } finally {
      Directories.deleteRecursively(security.directory());
    }
    return ExitCode.OK;
  }

  private void printResult(Result result) {
    spec.commandLine()
        .getOut()
        .println(
            json
                ? JsonOutput.formatLine(result)
                : "%-32s %s messages/s".formatted(result.operation(), result.messagesPerSecond()));
  }

  private void checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new ParameterException(
          spec.commandLine(),
          "%s is %d but must be from %d to %d".formatted(option, value, min, max));
    }
  }
}
