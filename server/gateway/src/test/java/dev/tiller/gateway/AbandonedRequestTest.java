package dev.tiller.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.gateway.http.ClientCache;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.TlsContexts;
import io.vertx.core.Vertx;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routes that need no token keep nothing of a request whose connection has closed. */
class AbandonedRequestTest {
  private static final int REQUEST_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final InetAddress host = InetAddress.getLoopbackAddress();
  private final List<WeakReference<Object>> requests = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"/metrics", "/readyz", "/safe-to-stop"})
  void releasesAbandonedRequestsWhileTheResultIsPending(String path) throws IOException {
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    BrokerProbes probes =
        new BrokerProbes(() -> "", () -> result.join().orElse(""), result::copy, result::copy);
    Vertx vertx = Vertx.vertx();
    try (ClientCache clients =
        new ClientCache(
            "unused.invalid:7400", TlsContexts.DISABLED, ClientHeap.createUnlimited())) {
      int port =
          startServer(
              vertx,
              Gateway.createRouter(
                  vertx, clients, new MemoryPool(0), probes, null, true, api -> {}));
      try (Socket first = sendRequest(port, path)) {
        for (int index = 0; index < REQUEST_COUNT; index++) {
          sendRequest(port, path).close();
        }
        try (Socket last = sendRequest(port, path)) {
          await()
              .atMost(TIMEOUT)
              .untilAsserted(
                  () -> {
                    System.gc();
                    assertThat(requests.subList(1, REQUEST_COUNT + 1))
                        .allMatch(request -> request.refersTo(null));
                  });

          result.complete(Optional.empty());

          for (Socket socket : List.of(first, last)) {
            assertThat(socket.getInputStream().readAllBytes())
                .asString()
                .startsWith("HTTP/1.1 200");
          }
        }
      }
    } finally {
      result.complete(Optional.empty());
      vertx.close().await();
    }
  }

  private int startServer(Vertx vertx, Router router) {
    return vertx
        .createHttpServer()
        .requestHandler(
            request -> {
              requests.add(new WeakReference<>(request));
              router.handle(request);
            })
        .listen(0, host.getHostAddress())
        .await()
        .actualPort();
  }

  /** Returns once the server has the request. */
  private Socket sendRequest(int port, String path) throws IOException {
    int expectedCount = requests.size() + 1;
    Socket socket = new Socket(host, port);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(2))
        .until(() -> requests.size() == expectedCount);
    return socket;
  }
}
