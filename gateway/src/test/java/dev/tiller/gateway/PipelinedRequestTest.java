package dev.tiller.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.gateway.http.LimitedConnection;
import dev.tiller.gateway.http.LimitedTransport;
import dev.tiller.transport.MemoryPool;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that wait behind a slow one on their connection count against the request pool. */
class PipelinedRequestTest {
  private static final int POOL_BYTES = 64 * 1024;
  private static final String REQUEST =
      "GET / HTTP/1.1\r\nHost: localhost\r\nPadding: " + "x".repeat(7000) + "\r\n\r\n";
  private static final ConditionFactory AWAIT = await().atMost(Duration.ofMinutes(1));

  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private final Promise<Void> responsesAllowed = Promise.promise();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Vertx vertx = Vertx.builder().withTransport(new LimitedTransport(1)).build();
  private Socket socket;

  @BeforeEach
  void connectToServer() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    Future<Void> allowed = responsesAllowed.future();
    int port =
        vertx
            .createHttpServer()
            .connectionHandler(
                connection -> {
                  LimitedConnection.install(connection, new MemoryPool(POOL_BYTES), pool);
                  connection.closeHandler(closed::complete);
                })
            .requestHandler(request -> allowed.onSuccess(unused -> request.response().end()))
            .listen(0, host.getHostAddress())
            .await()
            .actualPort();
    socket = new Socket(host, port);
  }

  @AfterEach
  void closeServer() throws IOException {
    socket.close();
    vertx.close().await();
  }

  @Test
  void responsesReleaseTheMemory() throws IOException {
    socket.getOutputStream().write(REQUEST.repeat(4).getBytes(UTF_8));
    AWAIT.until(() -> pool.getChargedBytes() > 3 * 7000);

    responsesAllowed.complete();

    AWAIT.until(() -> pool.getChargedBytes() == 0);
    assertThat(closed).isNotDone();
  }

  @Test
  void fullPoolClosesTheConnectionAndReleasesItsMemory() throws IOException {
    socket.getOutputStream().write(REQUEST.repeat(9).getBytes(UTF_8));

    AWAIT.until(closed::isDone);
    assertThat(pool.getChargedBytes()).isZero();
  }
}
