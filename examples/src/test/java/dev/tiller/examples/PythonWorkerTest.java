package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.client.Producer;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.gateway.BrokerProbes;
import dev.tiller.gateway.Gateway;
import dev.tiller.gateway.GatewayConfiguration;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Ports;
import dev.tiller.transport.ClientHeap;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(TillerExtension.class)
class PythonWorkerTest {
  @BeforeAll
  static void requirePython() {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(path -> new File(path, "python3").canExecute()),
        "python3 is not on PATH");
  }

  @Test
  void forwardsMessagesInOrderAndNacksFailures(EmbeddedBroker broker, @TempDir Path directory) {
    AdminClient admin = broker.getClient().getAdminClient();
    admin.createQueue("input", QueueOptions.DEFAULT.withMaxAttempts(1)).join();
    admin.createQueue("output", QueueOptions.DEFAULT).join();
    Producer producer = broker.getClient().openProducer();
    producer.send("input", "binary", new byte[] {-1}).join();
    producer.send("input", null, "unkeyed".getBytes(UTF_8)).join();
    Stream.of("a", "b", "ü")
        .forEach(body -> producer.send("input", "key", body.getBytes(UTF_8)).join());

    String address = "127.0.0.1:" + Ports.reserveFreePair();
    List<String> command =
        List.of("python3", "python/worker.py", "http://" + address, "input", "output");
    BrokerProbes probes =
        new BrokerProbes(
            () -> "embedded", () -> "", CompletableFuture::new, CompletableFuture::new);
    try (Gateway gateway =
            new Gateway(
                new GatewayConfiguration(address, broker.getBootstrap(), null),
                probes,
                token -> new CompletableFuture<>(),
                ClientHeap.createUnlimited());
        ChildProcess worker =
            ChildProcess.start(
                command,
                Map.of("PYTHONPATH", "../client/python/src"),
                directory.resolve("worker.log"))) {
      MessageAdmin messages = admin.getMessageAdmin();
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () -> {
                assertThat(messages.peekMessages("output", "key", 10).join())
                    .map(message -> new String(message.body(), UTF_8))
                    .containsExactly("1: a", "2: b", "3: ü");
                assertThat(messages.getQueueStats("output").join().storedTotal()).isEqualTo(4);
                assertThat(messages.describeKey("input", "binary").join().lastError())
                    .contains("UnicodeDecodeError");
              });
    }
  }
}
