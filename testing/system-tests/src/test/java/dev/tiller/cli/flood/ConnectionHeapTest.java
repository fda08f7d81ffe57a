package dev.tiller.cli.flood;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionHeapTest {
  /** Above what fits beside that metadata, and below the limit for 16,384 descriptors. */
  private static final int CONNECTION_COUNT = 700;

  /** Below the gateway's timeout for an idle connection. */
  private static final int CLOSE_TIMEOUT_MS = 60_000;

  @Test
  void connectionsLeaveTheHeapThatMetadataMayNeed() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (LocalCluster cluster =
            LocalCluster.builder(1)
                .configureBrokers(
                    broker ->
                        broker
                            .addJvmFlags(SharedCluster.JVM_FLAGS)
                            .putSetting("control.max-metadata-bytes", "256MiB"))
                .start();
        TillerClient client =
            cluster.createClientBuilder().requestTimeout(SmallClient.TIMEOUT).build()) {
      LocalBroker broker = cluster.getBroker(0);
      client.getAdminClient().createQueue("small", SmallClient.QUEUE_OPTIONS).join();
      for (int count = 0; count < CONNECTION_COUNT; count++) {
        sockets.add(
            new Socket(
                InetAddress.getLoopbackAddress(), URI.create(broker.getHttpUrl()).getPort()));
      }

      Socket oldest = sockets.get(0);
      oldest.setSoTimeout(CLOSE_TIMEOUT_MS);
      assertThat(oldest.getInputStream().read()).isEqualTo(-1);
      new SmallClient(cluster, broker, "small").processMessages(Duration.ZERO);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
