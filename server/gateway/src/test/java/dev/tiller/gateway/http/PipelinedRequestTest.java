package dev.tiller.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pipelined requests that wait, and their unread responses, count against the pools. */
class PipelinedRequestTest {
  private static final int POOL_BYTES = 64 * 1024;
  private static final String REQUEST =
      "GET / HTTP/1.1\r\nHost: localhost\r\nPadding: " + "x".repeat(7000) + "\r\n\r\n";
  private static final ConditionFactory AWAIT = await().atMost(Duration.ofMinutes(1));

  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private final Promise<Void> responsesAllowed = Promise.promise();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Vertx vertx =
      Vertx.builder().withTransport(new LimitedTransport(new ConnectionSlots(1))).build();
  private final CompletableFuture<LimitedConnection> accepted = new CompletableFuture<>();
  private final AtomicInteger responseCount = new AtomicInteger();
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
                  accepted.complete(LimitedConnection.of(connection));
                  connection.closeHandler(closed::complete);
                })
            .requestHandler(request -> allowed.onSuccess(unused -> sendResponse(request)))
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
  void closedConnectionStaysChargedUntilItsOperationEnds() throws Exception {
    socket.getOutputStream().write(REQUEST.repeat(4).getBytes(UTF_8));
    AWAIT.until(() -> pool.getChargedBytes() > 3 * 7000);
    LimitedConnection connection = accepted.join();
    connection.getLoop().submit(connection::markBusy).get();

    socket.close();
    AWAIT.until(closed::isDone);

    assertThat(pool.getChargedBytes()).isGreaterThan(3 * 7000);
    connection.getLoop().submit(connection::recordActivity).get();
    assertThat(pool.getChargedBytes()).isZero();
  }

  /** The requests arrive in one poll. The sockets can buffer about ten of the responses. */
  @Test
  void fullOutputPoolStopsImmediateResponses() throws IOException {
    responsesAllowed.complete();
    String request = "GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n";

    socket.getOutputStream().write(request.repeat(100).getBytes(UTF_8));

    AWAIT.until(closed::isDone);
    assertThat(responseCount).hasValueBetween(1, 30);
  }

  /** Otherwise the loop would answer a megabyte of requests before it serves another connection. */
  @Test
  void limitOnPipeliningAppliesToImmediateResponses() throws IOException {
    responsesAllowed.complete();
    String request = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";
    BufferedReader responses =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    for (int round = 0; round < 10; round++) {
      socket.getOutputStream().write(request.repeat(32).getBytes(UTF_8));
      assertThat(responses.lines().filter(String::isEmpty).limit(32).count()).isEqualTo(32);
    }
    responseCount.set(0);

    socket.getOutputStream().write(request.repeat(500).getBytes(UTF_8));

    AWAIT.until(() -> closed.isDone() || responseCount.get() == 500);
    assertThat(responseCount).hasValue(32);
  }

  private void sendResponse(HttpServerRequest request) {
    responseCount.incrementAndGet();
    request.response().end(request.path().equals("/large") ? "x".repeat(1 << 20) : "");
  }

  static Stream<String> createLargeRequests() {
    String post = "POST / HTTP/1.1\r\nHost: localhost\r\n";
    String chunkedPost = post + "Transfer-Encoding: chunked\r\n\r\n";
    return Stream.of(
        REQUEST.repeat(8),
        (post + "Content-Length: 7000\r\n\r\n" + "x".repeat(7000)).repeat(8),
        chunkedPost + "1\r\nx\r\n".repeat(300),
        (chunkedPost + "0\r\n" + "a:b\r\n".repeat(90) + "\r\n").repeat(6));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("createLargeRequests")
  void fullPoolClosesTheConnectionAndReleasesItsMemory(String requests) throws IOException {
    socket.getOutputStream().write((REQUEST + requests).getBytes(UTF_8));

    AWAIT.until(closed::isDone);
    assertThat(pool.getChargedBytes()).isZero();
  }
}
