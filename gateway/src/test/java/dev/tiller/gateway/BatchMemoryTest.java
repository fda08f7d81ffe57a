package dev.tiller.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.gateway.http.ClientCache;
import dev.tiller.gateway.http.LimitedConnection;
import dev.tiller.gateway.http.LimitedTransport;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.TlsContexts;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations that a request starts take far more heap than its body, and are charged too. */
class BatchMemoryTest {
  private static final int POOL_BYTES = 1 << 20;

  private final Vertx vertx =
      Vertx.builder().withTransport(new LimitedTransport(new ConnectionSlots(16))).build();
  private final MemoryPool pool = new MemoryPool(POOL_BYTES);

  @AfterEach
  void stopServer() {
    vertx.close().await();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          renewals         | {"renewals":%s}                              | {"lease":"%d"}
          commits          | {"commits":%s}                               | {"lease":"%d"}
          producers/p/send | {"epoch":1,"first_sequence":1,"messages":%s} | {"queue":"q%d","body":""}
          """)
  void refusesASmallBodyWhoseOperationsExceedThePool(
      String path, String bodyFormat, String elementFormat) throws Exception {
    String body =
        bodyFormat.formatted(IntStream.range(0, 1000).mapToObj(elementFormat::formatted).toList());
    try (ServerSocket silentBroker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ClientCache clients =
            new ClientCache(
                "127.0.0.1:" + silentBroker.getLocalPort(),
                TlsContexts.DISABLED,
                ClientHeap.createUnlimited())) {
      HttpRequest request = createRequest(clients, path, body);

      HttpResponse<String> response =
          HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());

      assertThat(body.length()).isLessThan(POOL_BYTES / 16);
      assertThat(response.body()).contains("memory for HTTP requests is full");
      assertThat(pool.getChargedBytes()).isZero();
    }
  }

  /** Each batch needs a tenth of the pool, so only one may retry until its timeout. */
  @ParameterizedTest
  @ValueSource(strings = {"renewals", "commits"})
  void batchesForAnUnavailableShardDoNotAllKeepTheirMemory(String path) throws Exception {
    List<String> elements =
        IntStream.range(0, 48)
            .mapToObj(
                token -> LeaseHandle.newBuilder().setFirstToken(token).setTokenCount(1).build())
            .map(
                handle ->
                    "{\"lease\":\"%s\"}".formatted(new LeaseReference(handle, 0).encodeText()))
            .toList();
    // A bound socket that does not listen refuses connections.
    try (Socket stoppedBroker = new Socket()) {
      stoppedBroker.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (ClientCache clients =
          new ClientCache(
              "127.0.0.1:" + stoppedBroker.getLocalPort(),
              TlsContexts.DISABLED,
              ClientHeap.createUnlimited())) {
        HttpRequest request = createRequest(clients, path, "{\"%s\":%s}".formatted(path, elements));
        HttpClient http = HttpClient.newHttpClient();
        var responses =
            IntStream.range(0, 6)
                .mapToObj(unused -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
                .toList();

        assertThat(responses)
            .map(response -> response.join().body())
            .allMatch(body -> body.contains("UNAVAILABLE"))
            .anyMatch(body -> body.contains("no result within"))
            .anyMatch(body -> body.contains("memory for retries is full"));
        assertThat(pool.getChargedBytes()).isZero();
      }
    }
  }

  private HttpRequest createRequest(ClientCache clients, String path, String body) {
    return HttpRequest.newBuilder(
            URI.create("http://127.0.0.1:" + startServer(clients) + "/v1/" + path))
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  private int startServer(ClientCache clients) {
    BrokerProbes probes =
        new BrokerProbes(() -> "", () -> "", CompletableFuture::new, CompletableFuture::new);
    return vertx
        .createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
        .connectionHandler(
            connection -> LimitedConnection.install(connection, new MemoryPool(POOL_BYTES), pool))
        .requestHandler(Gateway.createRouter(vertx, clients, pool, probes, null, true))
        .listen(0, "127.0.0.1")
        .await()
        .actualPort();
  }
}
