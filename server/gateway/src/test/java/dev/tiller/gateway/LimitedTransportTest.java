package dev.tiller.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.gateway.http.LimitedTransport;
import dev.tiller.transport.ConnectionSlots;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class LimitedTransportTest {
  @Test
  void evictsASocketThatNoConnectionHandlerHasSeen() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    Vertx vertx =
        Vertx.builder().withTransport(new LimitedTransport(new ConnectionSlots(1))).build();
    int port =
        vertx
            .createHttpServer()
            .requestHandler(request -> {})
            .listen(0, host.getHostAddress())
            .await()
            .actualPort();

    try (Socket evicted = new Socket(host, port)) {
      new Socket(host, port).close();

      evicted.setSoTimeout(30_000);
      assertThat(evicted.getInputStream().read()).isEqualTo(-1);
    } finally {
      vertx.close().await();
    }
  }
}
