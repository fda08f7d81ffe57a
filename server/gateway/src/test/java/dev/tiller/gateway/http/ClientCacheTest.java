package dev.tiller.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.TillerClient;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.netty.TlsContexts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class ClientCacheTest {
  @Test
  void largeBodiesDoNotShareAClientWithSmallRequests() throws IOException {
    try (ServerSocket silentBroker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ClientCache clients =
            new ClientCache(
                "127.0.0.1:" + silentBroker.getLocalPort(),
                TlsContexts.DISABLED,
                ClientHeap.createUnlimited())) {
      TillerClient smallBodyClient = clients.acquireClient("token", 0).getClient();

      assertThat(clients.acquireClient("token", 1000).getClient()).isSameAs(smallBodyClient);
      assertThat(clients.acquireClient("token", 64 << 10).getClient()).isNotSameAs(smallBodyClient);
    }
  }
}
