package dev.tiller.gateway;

import static dev.tiller.protocol.routing.RetryingRequest.NO_MEMORY_REASON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.gateway.http.ClientCache;
import dev.tiller.gateway.http.LimitedConnection;
import dev.tiller.gateway.http.LimitedTransport;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.MockBroker;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations that a request starts take far more heap than its body, and are charged too. */
class BatchMemoryTest {
  private static final int POOL_BYTES = 1 << 20;

  /** Each shard has the queue with its ID, and only shard 2 answers. */
  private static final int SHARD_COUNT = 14;

  /** A lower bound on the charge for a batch of 48 operations. */
  private static final int BATCH_OPERATION_BYTES = 48 * 2048;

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
      HttpRequest request = createRequest(startServer(clients), path, body);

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
        HttpRequest request =
            createRequest(startServer(clients), path, "{\"%s\":%s}".formatted(path, elements));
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

  @Test
  void unansweredRenewalsLeaveMemoryForAnotherShard() throws Exception {
    verifyThatAnotherShardIsServed("renewals", "{\"lease\":\"%s\"}");
  }

  @Test
  void unansweredCommitsWithoutOutputsLeaveMemoryForAnotherShard() throws Exception {
    verifyThatAnotherShardIsServed("commits", "{\"lease\":\"%s\"}");
  }

  @Test
  void unansweredLookupsLeaveMemoryForAnotherShard() throws Exception {
    verifyThatAnotherShardIsServed(
        "commits", "{\"lease\":\"%s\",\"outputs\":[{\"queue\":\"q%d\",\"body\":\"\"}]}");
  }

  /** Each destination has a quota of its own, and ten batches would fill the pool. */
  @Test
  void manyUnavailableDestinationsLeaveRoomForAnother() throws Exception {
    String address = findFreeAddress();
    String elementFormat = "{\"lease\":\"%s\",\"outputs\":[{\"queue\":\"q%d\",\"body\":\"\"}]}";
    AtomicInteger commitCount = new AtomicInteger();
    try (NettyTransport transport =
            new NettyTransport("mock-broker", 1, TlsContexts.DISABLED, error -> {});
        ClientCache clients =
            new ClientCache(address, TlsContexts.DISABLED, ClientHeap.createUnlimited())) {
      MockBroker.listen(
          transport,
          transport.getLoops().get(0),
          address,
          call -> {
            if (call.getBody() instanceof CommitView commit
                && RouteKeys.getQueueId(commit.outputs().get(0).routeKey()) != 2) {
              commitCount.incrementAndGet();
            } else {
              answerCall(call, address);
            }
          });
      int port = startServer(clients);
      HttpRequest healthy =
          createRequest(port, "commits", formatBatch("commits", elementFormat, 2, 0));
      HttpClient http = HttpClient.newHttpClient();

      // A slow machine can time out a probe of shard 2, or a batch that holds the retry memory.
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
      int consecutiveSuccessCount = 0;
      for (int token = 1; consecutiveSuccessCount < 10; token++) {
        assertThat(deadlineNanos - System.nanoTime())
            .as("time left for 10 consecutive successes without retry memory")
            .isPositive();
        responses.removeIf(CompletableFuture::isDone);
        commitCount.set(0);
        int queueId = 3 + token % (SHARD_COUNT - 2);
        String body = formatBatch("commits", elementFormat.formatted("%s", queueId), 2, token);
        var response =
            http.sendAsync(
                createRequest(port, "commits", body), HttpResponse.BodyHandlers.ofString());
        await()
            .pollInterval(Duration.ofMillis(5))
            .atMost(Duration.ofMinutes(1))
            .until(() -> response.isDone() || commitCount.get() >= 48);

        String results = http.send(healthy, HttpResponse.BodyHandlers.ofString()).body();
        assertThat(results).contains("results").doesNotContain("OVERLOADED");
        if (results.contains("code")) {
          assertThat(results).contains(NO_MEMORY_REASON);
          consecutiveSuccessCount = 0;
        } else if (response.isDone()
            && response.join().body().contains(NO_MEMORY_REASON)
            && responses.stream().noneMatch(CompletableFuture::isDone)) {
          consecutiveSuccessCount++;
        }
        responses.add(response);
      }
    }
  }

  private static String findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }

  /**
   * Sends batches for the shard of queue 1, which answers none, alternating with one for queue 2.
   */
  private void verifyThatAnotherShardIsServed(String path, String elementFormat) throws Exception {
    String address = findFreeAddress();
    try (NettyTransport transport =
            new NettyTransport("mock-broker", 1, TlsContexts.DISABLED, error -> {});
        ClientCache clients =
            new ClientCache(address, TlsContexts.DISABLED, ClientHeap.createUnlimited())) {
      MockBroker.listen(
          transport, transport.getLoops().get(0), address, call -> answerCall(call, address));
      int port = startServer(clients);
      HttpRequest healthy = createRequest(port, path, formatBatch(path, elementFormat, 2, 0));
      HttpClient http = HttpClient.newHttpClient();
      assertThat(http.send(healthy, HttpResponse.BodyHandlers.ofString()).body())
          .contains("results")
          .doesNotContain("code");

      // Ten batches fill the pool. The others replace those that time out on a slow machine.
      for (int token = 0; token < 100; token++) {
        submitBatch(http, createRequest(port, path, formatBatch(path, elementFormat, 1, token)));

        String body = http.send(healthy, HttpResponse.BodyHandlers.ofString()).body();
        assertThat(body.contains("memory for HTTP requests is full"))
            .as("after %d batches: %s", token + 1, body)
            .isFalse();
      }
    }
  }

  /** Returns when {@code request} is answered or its operations are charged. */
  private void submitBatch(HttpClient http, HttpRequest request) {
    long previousBytes = pool.getChargedBytes();
    var response = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                response.isDone()
                    || pool.getChargedBytes() >= previousBytes + BATCH_OPERATION_BYTES);
  }

  private static String formatBatch(String path, String elementFormat, int queueId, int token) {
    List<String> elements =
        IntStream.range(0, 48)
            .mapToObj(
                hash ->
                    LeaseHandle.newBuilder()
                        .setRouteKey(RouteKeys.ofHash(queueId, 48 * token + hash))
                        .setFirstToken(token)
                        .setTokenCount(1)
                        .build())
            .map(
                handle ->
                    elementFormat.formatted(new LeaseReference(handle, 0).encodeText(), queueId))
            .toList();
    return "{\"%s\":%s}".formatted(path, elements);
  }

  private static void answerCall(Call call, String address) {
    Response.Builder response = Response.newBuilder();
    if ((call.getShardId() > 0 && call.getShardId() != 2)
        || call.getRequest().getLookupQueue().getName().equals("q1")) {
      return;
    }
    if (call.getRequest().hasGetRouting()) {
      Routing.Builder routing = response.getRoutingBuilder();
      routing.addBrokersBuilder().setBrokerId(1).setAddress(address);
      routing.addShardsBuilder().setStartKey(RouteKeys.CONTROLLER_KEY).addReplicaIds(1);
      for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
        routing
            .addShardsBuilder()
            .setShardId(shardId)
            .setStartKey(shardId == 1 ? 0 : RouteKeys.getQueueStart(shardId))
            .setEndKey(shardId == SHARD_COUNT ? RouteKeys.END_KEY : RouteKeys.getQueueEnd(shardId))
            .addReplicaIds(1);
      }
    } else if (call.getRequest().hasLookupQueue()) {
      String name = call.getRequest().getLookupQueue().getName();
      response.getQueueBuilder().setQueueId(Integer.parseInt(name.substring(1)));
    }
    call.respond(response);
  }

  private static HttpRequest createRequest(int port, String path, String body) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + path))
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
        .requestHandler(Gateway.createRouter(vertx, clients, pool, probes, null, true, api -> {}))
        .listen(0, "127.0.0.1")
        .await()
        .actualPort();
  }
}
