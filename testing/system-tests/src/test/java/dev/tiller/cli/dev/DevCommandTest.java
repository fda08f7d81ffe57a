package dev.tiller.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.cli.dev.DevCommand.BrokerEntry;
import dev.tiller.cli.dev.DevCommand.ClusterFile;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private final int port = Ports.reserveFreePair();

  @Test
  void leavesNoBrokerAfterSigkillAndReopensItsCluster() throws IOException {
    String address = "127.0.0.1:" + port;
    try (ChildProcess dev = startDev();
        TillerClient client = TillerClient.builder(address).requestTimeout(TIMEOUT).build()) {
      BrokerEntry broker = consumeClusterFile();
      assertThat(broker.address()).isEqualTo(address);
      assertThat(broker.httpUrl()).isEqualTo("http://127.0.0.1:" + (port + 1));
      assertThat(broker.dataDir()).isEqualTo(directory.resolve("broker-0").toString());
      assertThat(
              ProcessHandle.of(broker.pid()).flatMap(ProcessHandle::parent).map(ProcessHandle::pid))
          .contains(dev.getPid());
      client.getAdminClient().createQueue("kept", QueueOptions.DEFAULT).join();

      dev.kill();
      await().atMost(TIMEOUT).until(() -> Ports.isFreePair(port));

      try (ChildProcess restarted = startDev()) {
        assertThat(consumeClusterFile().command()).isEqualTo(broker.command());
        assertThat(client.getAdminClient().getQueue("kept").join().name()).isEqualTo("kept");
        restarted.terminate().join();
        assertThat(Ports.isFreePair(port)).isTrue();
      }
    }
  }

  @Test
  void finalizesAnUpgrade() throws IOException {
    try (ChildProcess unused = startDev("--set=control.initial-feature-level=3");
        TillerClient client =
            TillerClient.builder("127.0.0.1:" + port).requestTimeout(TIMEOUT).build()) {
      consumeClusterFile();

      assertThat(client.getAdminClient().getClusterStatus(false).join().featureLevel())
          .isEqualTo(5);
    }
  }

  private ChildProcess startDev(String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of("dev", "--brokers=1", "--data-dir=" + directory, "--base-port=" + port));
    arguments.addAll(List.of(options));
    return ChildProcess.start(
        ChildProcess.buildJavaCommand(SharedCluster.JVM_FLAGS, Tiller.class.getName(), arguments),
        Map.of(),
        directory.resolve("dev.log"));
  }

  private BrokerEntry consumeClusterFile() throws IOException {
    Path file = directory.resolve("cluster.json");
    await().atMost(TIMEOUT).until(() -> Files.exists(file));
    ClusterFile content = Json.MAPPER.readValue(file.toFile(), ClusterFile.class);
    Files.delete(file);
    return content.brokers().get(0);
  }
}
