package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.localcluster.Ports;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DuplicateAddressTest {
  @Test
  void secondProcessWithARunningBrokersAddressHaltsWithoutAnId(@TempDir Path directory) {
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
        BrokerServer duplicate =
            new BrokerServer(
                new BrokerServer.Configuration(
                    directory.resolve("duplicate"),
                    new BrokerIdentity(
                        "127.0.0.1:" + Ports.reserveFreePair(),
                        cluster.getAddress(2),
                        "",
                        List.of(cluster.getAddress(1)),
                        ClusterCredential.NONE),
                    BrokerSettings.DEFAULT,
                    TlsContexts.DISABLED),
                new SimpleMeterRegistry(),
                fatalErrors::add)) {
      await()
          .atMost(InProcessCluster.TIMEOUT)
          .until(() -> !fatalErrors.isEmpty() || !duplicate.getClusterId().isEmpty());

      assertThat(duplicate.getClusterId()).isEmpty();
      assertThat(fatalErrors.get(0))
          .hasMessageContaining("another broker process answers at")
          .hasMessageContaining(cluster.getAddress(2));
      assertThat(cluster.getFatalErrors()).isEmpty();
    }
  }
}
