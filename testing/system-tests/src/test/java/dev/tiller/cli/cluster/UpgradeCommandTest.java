package dev.tiller.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class UpgradeCommandTest {
  @Test
  void asksOnlyOnATerminal() throws IOException {
    try (LocalCluster cluster =
            LocalCluster.builder(1)
                .configureBrokers(
                    broker ->
                        broker
                            .addJvmFlags(SharedCluster.JVM_FLAGS)
                            .putSetting("control.initial-feature-level", "3"))
                .start();
        TillerClient client = cluster.createClientBuilder().build()) {
      List<String> command =
          ChildProcess.buildJavaCommand(
              SharedCluster.JVM_FLAGS,
              Tiller.class.getName(),
              List.of("cluster", "upgrade", "--bootstrap=" + cluster.getBootstrap()));
      String shellCommand =
          command.stream().map(word -> "'" + word + "'").collect(Collectors.joining(" "));

      assertThat(runCommand(List.of("script", "-qc", shellCommand, "/dev/null"), "n\n"))
          .contains("cannot be undone", "nothing was changed");
      assertThat(client.getAdminClient().getClusterStatus(false).join().featureLevel())
          .isEqualTo(3);

      assertThat(runCommand(command, "")).contains("The cluster is at feature level 5");
    }
  }

  private static String runCommand(List<String> command, String input) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (OutputStream standardInput = process.getOutputStream()) {
      standardInput.write(input.getBytes(UTF_8));
      standardInput.flush();
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } finally {
      process.destroyForcibly();
    }
  }
}
