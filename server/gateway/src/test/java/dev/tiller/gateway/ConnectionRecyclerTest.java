package dev.tiller.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.gateway.http.LimitedConnection;
import dev.tiller.gateway.http.LimitedTransport;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.ext.web.Router;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionRecyclerTest {
  private static final Duration LONG_TIME = Duration.ofHours(1);
  private static final int LARGE_BODY_LENGTH = 8 << 20;

  private final Vertx vertx =
      Vertx.builder()
          .withTransport(new LimitedTransport(new ConnectionSlots(1), new ConnectionSlots(1)))
          .build();
  private volatile Optional<String> fault = Optional.empty();
  private volatile String responseBody = "";
  private Socket socket;
  private BufferedReader reader;

  @AfterEach
  void stopServer() throws IOException {
    socket.close();
    vertx.close().await();
  }

  @Test
  void closesAfterStatus503Only() throws IOException {
    startServer(LONG_TIME, Duration.ZERO);

    assertThat(isClosedAfterStatus(200)).isFalse();
    assertThat(isClosedAfterStatus(429)).isFalse();
    assertThat(isClosedAfterStatus(503)).isTrue();
  }

  @Test
  void closesAfterASuccessOnceTheBrokerIsNotReady() throws IOException {
    startServer(LONG_TIME, Duration.ZERO);
    assertThat(isClosedAfterStatus(200)).isFalse();

    fault = Optional.of("cut off");

    assertThat(isClosedAfterStatus(200)).isTrue();
  }

  @Test
  void keepsANewConnectionOfABrokerThatIsNotReady() throws IOException {
    fault = Optional.of("cut off");
    startServer(LONG_TIME, LONG_TIME);

    assertThat(isClosedAfterStatus(200)).isFalse();
  }

  @Test
  void closesAnOldConnectionAfterItsWholeResponse() throws IOException {
    responseBody = "x".repeat(LARGE_BODY_LENGTH);
    startServer(Duration.ZERO, LONG_TIME);

    assertThat(isClosedAfterStatus(200)).isTrue();
  }

  private void startServer(Duration maxAge, Duration checkInterval) throws IOException {
    Router router = Router.router(vertx);
    BrokerProbes.Probe probe = () -> CompletableFuture.completedFuture(fault);
    router.route().handler(new ConnectionRecycler(probe, maxAge, checkInterval));
    router
        .get("/:status")
        .handler(
            context ->
                context
                    .request()
                    .endHandler(
                        unused ->
                            context
                                .response()
                                .setStatusCode(Integer.parseInt(context.pathParam("status")))
                                .end(responseBody)));
    MemoryPool pool = new MemoryPool(8L * LARGE_BODY_LENGTH);
    InetAddress host = InetAddress.getLoopbackAddress();
    int port =
        vertx
            .createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
            .connectionHandler(connection -> LimitedConnection.install(connection, pool, pool))
            .requestHandler(router)
            .listen(0, host.getHostAddress())
            .await()
            .actualPort();
    socket = new Socket(host, port);
    reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
  }

  private boolean isClosedAfterStatus(int status) throws IOException {
    String request = "GET /" + status + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    assertThat(reader.readLine()).startsWith("HTTP/1.1 " + status);
    boolean isClosed = false;
    for (String line = reader.readLine(); !line.isEmpty(); line = reader.readLine()) {
      isClosed |= line.equalsIgnoreCase("connection: close");
    }
    if (isClosed) {
      assertThat(reader.skip(Long.MAX_VALUE)).isEqualTo(responseBody.length());
    }
    return isClosed;
  }
}
