package dev.tiller.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.gateway.http.ClientCache;
import dev.tiller.gateway.http.LimitedConnection;
import dev.tiller.gateway.http.LimitedTransport;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.MockBroker;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request's budget also applies to the operations that it starts asynchronously. */
class ChainedOperationTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();

  private final BlockingQueue<Call> chainedCalls = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final NettyTransport transport =
      new NettyTransport("mock-broker", 1, TlsContexts.DISABLED, error -> {});
  private final Vertx vertx =
      Vertx.builder().withTransport(new LimitedTransport(new ConnectionSlots(16))).build();
  private String brokerAddress;
  private ClientCache clients;
  private int httpPort;

  @AfterEach
  void stopGateway() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    clients.close();
    vertx.close().await();
    transport.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/queues?counts=true", "/v1/queue-ranking", "/v1/cluster/metrics"})
  void chainedReadIsNotRetriedAfterItsCallerDisconnects(String path) throws Exception {
    startGateway(new MemoryPool(1 << 27));
    Socket socket = sendRequest("GET " + path);
    await().until(() -> !chainedCalls.isEmpty());
    socket.shutdownOutput();
    socket.getInputStream().readAllBytes();

    // The gateway's close handler may lag. Retries until the timeout make at least 40 attempts.
    assertThat(failAttempts()).isLessThan(30);
  }

  @Test
  void administrativeWritesRetryOnlyWithinTheRetryPool() throws Exception {
    // Each request takes one step, and the retry pool is a quarter of this one.
    startGateway(new MemoryPool(16 * MemoryPool.STEP_BYTES));
    // A wait of over 500 ms for the first routing table would use the retry pool too.
    assertThat(sendRequest("GET /v1/queues?limit=1").getInputStream())
        .asString(UTF_8)
        .startsWith("HTTP/1.1 200");
    for (int index = 0; index < 6; index++) {
      sendRequest("DELETE /v1/producers/relay?epoch=1");
    }
    await().until(() -> chainedCalls.size() == 6);

    failAttempts();

    List<String> replies = new ArrayList<>();
    for (Socket socket : sockets) {
      replies.add(new String(socket.getInputStream().readAllBytes(), UTF_8));
    }
    assertThat(replies)
        .filteredOn(reply -> reply.contains("memory for retries is full"))
        .hasSize(2);
  }

  /** Fails the chained calls until none has arrived for 1 s, and returns their number. */
  private int failAttempts() throws InterruptedException {
    int attemptCount = 0;
    for (Call call = chainedCalls.poll();
        call != null;
        call = chainedCalls.poll(1000, MILLISECONDS)) {
      Call attempt = call;
      transport.getLoops().get(0).execute(() -> attempt.fail(FailureCode.UNAVAILABLE, "scripted"));
      attemptCount++;
    }
    return attemptCount;
  }

  private void startGateway(MemoryPool pool) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, HOST)) {
      brokerAddress = HOST.getHostAddress() + ":" + socket.getLocalPort();
    }
    MockBroker.listen(transport, transport.getLoops().get(0), brokerAddress, this::onCall);
    clients = new ClientCache(brokerAddress, TlsContexts.DISABLED, ClientHeap.createUnlimited());
    BrokerProbes probes =
        new BrokerProbes(() -> "", () -> "", CompletableFuture::new, CompletableFuture::new);
    httpPort =
        vertx
            .createHttpServer()
            .connectionHandler(
                connection -> LimitedConnection.install(connection, new MemoryPool(1 << 20), pool))
            .requestHandler(
                Gateway.createRouter(vertx, clients, pool, probes, null, true, api -> {}))
            .listen(0, HOST.getHostAddress())
            .await()
            .actualPort();
  }

  private Socket sendRequest(String target) throws IOException {
    Socket socket = new Socket(HOST, httpPort);
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    String request = target + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private void onCall(Call call) {
    Request request = call.getRequest();
    Response.Builder response = Response.newBuilder();
    if (request.hasGetRouting()) {
      response.setRouting(MockBroker.createRouting(brokerAddress));
    } else if (request.hasLookupQueue()) {
      response.getQueueBuilder().setQueueId(1);
    } else if (request.hasController()) {
      response
          .getControllerBuilder()
          .getQueuePageBuilder()
          .addQueuesBuilder()
          .getQueueBuilder()
          .setName("orders");
    } else if (request.getShardAdmin().hasRankQueues()) {
      response.getShardAdminBuilder().addQueueRanksBuilder().setName("orders").setValue(1);
    } else if (request.hasShardAdmin() || request.hasGetMetrics()) {
      chainedCalls.add(call);
      return;
    }
    call.respond(response);
  }
}
