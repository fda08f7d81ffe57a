package dev.tiller.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.MockBroker;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Administrative requests through a gateway whose broker is a mock. */
class AdminScanTest {
  private static final String HOST = "127.0.0.1";

  private final BlockingQueue<Call> pageCalls = new LinkedBlockingQueue<>();
  private NettyTransport transport;
  private Gateway gateway;
  private int httpPort;

  @BeforeEach
  void startGateway() throws IOException {
    String brokerAddress = HOST + ":" + findFreePort();
    transport = new NettyTransport("mock-broker", 1, TlsContexts.DISABLED, error -> {});
    MockBroker.listen(
        transport, transport.getLoops().get(0), brokerAddress, call -> onCall(call, brokerAddress));
    httpPort = findFreePort();
    gateway =
        new Gateway(
            new GatewayConfiguration(HOST + ":" + httpPort, brokerAddress, null),
            new BrokerProbes(() -> "", () -> "", CompletableFuture::new, CompletableFuture::new),
            null,
            ClientHeap.createUnlimited());
  }

  @AfterEach
  void stopGateway() {
    gateway.close();
    transport.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /v1/queues/live/keys?stuck=true",
        "GET /v1/queues/live/messages",
        "POST /v1/queues/live/purge?ticket="
      })
  void endlessScanStopsWhenItsCallerDisconnects(String target) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), httpPort)) {
      sendRequest(socket, target);
      await().until(() -> !pageCalls.isEmpty());
    }

    // A purge ends by itself after 9 s.
    await().atMost(Duration.ofSeconds(7)).until(() -> !answerNextPage());
  }

  @Test
  void purgeContinuesWhereItsPreviousRequestEnded() throws Exception {
    String path = "/v1/queues/live/purge?ticket=";
    AdminCursor position =
        AdminCursor.newBuilder()
            .setRouteKey(RouteKeys.ofHash(1, 77))
            .setSuffix(ByteString.copyFromUtf8("key"))
            .setDelayedMessagesPurged(true)
            .build();
    Response.Builder step = Response.newBuilder();
    step.getShardAdminBuilder()
        .setNextCursor(position.toBuilder().setPurgeToken(5).setPurgeCutoff(9));
    Response stepResponse = step.build();
    CompletableFuture<String> first = postRequest(path);
    while (!first.isDone()) {
      Call call = pageCalls.poll(10, MILLISECONDS);
      if (call != null) {
        transport.getLoops().get(0).execute(() -> call.respond(stepResponse));
      }
    }
    assertThat(first.join()).contains("\"complete\":false", "next_after");

    CompletableFuture<String> second =
        postRequest(
            path
                + "&after="
                + new ObjectMapper().readTree(first.join()).get("next_after").asText());
    Call call = await().until(pageCalls::poll, Objects::nonNull);

    assertThat(call.getRequest().getShardAdmin().getCursor()).isEqualTo(position);
    transport.getLoops().get(0).execute(() -> call.respond(Response.getDefaultInstance()));
    assertThat(second.join()).contains("\"complete\":true").doesNotContain("next_after");
  }

  @Test
  void overtakenPurgeIsAnsweredOnlyOnceItsCopyHasEnded() throws Exception {
    Response.Builder firstStep = Response.newBuilder();
    firstStep.getShardAdminBuilder().getNextTicketBuilder().setIssuerId(1);
    firstStep
        .getShardAdminBuilder()
        .getNextCursorBuilder()
        .setRouteKey(RouteKeys.getQueueStart(1))
        .setPurgeToken(5);
    String path = fetchPurgeUrl();

    long startNanos = System.nanoTime();
    CompletableFuture<String> reply = postRequest(path);
    answerNextCall(firstStep);
    answerNextCall(createStaleRefusal(1, 0));

    assertThat(reply.join()).contains("\"complete\":false");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(8));
  }

  @Test
  void stalePurgeIsRefusedOnlyOnceItsCopyHasEndedAndGetsALaterTicket() throws Exception {
    String path = fetchPurgeUrl();

    long startNanos = System.nanoTime();
    CompletableFuture<String> reply = postRequest(path);
    answerNextCall(createStaleRefusal(1, 7000));
    await().until(() -> reply.isDone() || !pageCalls.isEmpty());

    assertThat(reply).isNotDone();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    assertThat(pageCalls.element().getRequest().getTicket()).isEqualTo(Ticket.getDefaultInstance());
    answerNextCall(createStaleRefusal(1, 8000));
    String ticket = new ObjectMapper().readTree(reply.join()).get("ticket").asText();
    assertThat(Ticket.parseFrom(Base64.getUrlDecoder().decode(ticket)).getExpiresAtMs())
        .isEqualTo(8000);
  }

  @Test
  void purgeWhoseCopiesHaveEndedIsRefusedWithoutAnotherStep() throws Exception {
    CompletableFuture<String> reply = postRequest(fetchPurgeUrl());
    answerNextCall(createStaleRefusal(1, 8000));

    assertThat(reply.join()).contains("retry_url");
    assertThat(pageCalls).isEmpty();
  }

  /** The gateway refuses the second request before its operation, as it does under overload. */
  @Test
  void refusalsThatACopyMayEscapeAreDelayed() throws Exception {
    String path = fetchPurgeUrl();
    HttpRequest misdirectedRequest =
        HttpRequest.newBuilder(URI.create("http://" + HOST + ":" + httpPort + path))
            .header("Tiller-Cluster-Id", "other")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();

    long startNanos = System.nanoTime();
    CompletableFuture<String> afterLeaderChange = postRequest(path);
    CompletableFuture<String> misdirected =
        HttpClient.newHttpClient()
            .sendAsync(misdirectedRequest, HttpResponse.BodyHandlers.ofString())
            .thenApply(HttpResponse::body);
    answerNextCall(createStaleRefusal(2, 60_000));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> afterLeaderChange.isDone() || misdirected.isDone() || !pageCalls.isEmpty());

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(8));
    assertThat(misdirected.join()).contains("UNAVAILABLE");
  }

  /** Returns a purge's URL with a ticket of issuer 1, whose {@code expires_at_ms} is 0. */
  private String fetchPurgeUrl() throws IOException {
    CompletableFuture<String> refusal = postRequest("/v1/queues/live/purge?ticket=");
    answerNextCall(createStaleRefusal(1, 0));
    return new ObjectMapper().readTree(refusal.join()).get("retry_url").asText();
  }

  private static Response.Builder createStaleRefusal(long issuerId, long expiresAtMs) {
    Response.Builder refusal = Failures.createResponse(FailureCode.STALE_TICKET, "scripted");
    refusal
        .getFailureBuilder()
        .getTicketBuilder()
        .setIssuerId(issuerId)
        .setExpiresAtMs(expiresAtMs);
    return refusal;
  }

  private void answerNextCall(Response.Builder response) {
    Call call = await().until(pageCalls::poll, Objects::nonNull);
    transport.getLoops().get(0).execute(() -> call.respond(response.build()));
  }

  @Test
  void purgeRefusesAMalformedCursorAndThatOfAnotherQueue() {
    byte[] cursor =
        AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(2)).build().toByteArray();

    for (String after : List.of("x", Base64.getUrlEncoder().encodeToString(cursor))) {
      assertThat(postRequest("/v1/queues/live/purge?ticket=&after=" + after).join())
          .contains("INVALID_REQUEST", "the cursor is not from");
    }
    assertThat(pageCalls).isEmpty();
  }

  @Test
  void purgeRefusesTheCursorOfAnotherKindOfRequest() throws Exception {
    String after = fetchCursor(postRequest("/v1/queues/live/retry"));

    assertThat(postRequest("/v1/queues/live/purge?ticket=&after=" + after).join())
        .contains("INVALID_REQUEST", "the cursor is from another kind of request");
    assertThat(pageCalls).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "keys?stuck=false,POST,retry?",
    "keys?stuck=true,GET,keys?",
    "messages?limit=1,GET,messages?key=a&",
    "messages?key=a,GET,messages?",
    "messages?key=a,GET,messages?key=b&"
  })
  void cursorIsValidOnlyWithItsFilter(String listing, String otherMethod, String otherRequest)
      throws IOException {
    String path = "/v1/queues/live/";
    String parameter = "after=" + fetchCursor(callApi("GET", path + listing));
    fetchCursor(callApi("GET", path + listing + "&" + parameter));

    CompletableFuture<String> reply = callApi(otherMethod, path + otherRequest + parameter);

    await().until(() -> reply.isDone() || !pageCalls.isEmpty());
    assertThat(pageCalls).isEmpty();
    assertThat(reply.join()).contains("INVALID_REQUEST", "another filter");
  }

  /** Answers the next call with a full page, and returns the cursor in {@code reply}. */
  private String fetchCursor(CompletableFuture<String> reply) throws IOException {
    Call call = await().until(pageCalls::poll, Objects::nonNull);
    Response.Builder page = Response.newBuilder();
    page.getShardAdminBuilder().setNextCursor(call.getRequest().getShardAdmin().getCursor());
    for (int index = 0; index < 1000; index++) {
      page.getShardAdminBuilder().addKeysBuilder();
      page.getShardAdminBuilder().addMessagesBuilder();
    }
    transport.getLoops().get(0).execute(() -> call.respond(page));
    return new ObjectMapper().readTree(reply.join()).get("next_after").asText();
  }

  @Test
  void readIsNotRetriedAfterItsCallerDisconnects() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), httpPort)) {
      sendRequest(socket, "GET /v1/queues/live/keys/k/state");
      await().until(() -> !pageCalls.isEmpty());
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    int attemptCount = 0;
    for (Call call = pageCalls.poll(); call != null; call = pageCalls.poll(1000, MILLISECONDS)) {
      Call attempt = call;
      transport.getLoops().get(0).execute(() -> attempt.fail(FailureCode.UNAVAILABLE, "scripted"));
      attemptCount++;
    }

    // The gateway's close handler may lag. Retries until the timeout make about 75 attempts.
    assertThat(attemptCount).isLessThan(30);
  }

  private CompletableFuture<String> postRequest(String path) {
    return callApi("POST", path);
  }

  private CompletableFuture<String> callApi(String method, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + HOST + ":" + httpPort + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return HttpClient.newHttpClient()
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(HttpResponse::body);
  }

  @Test
  void listWithCountsLeavesOutAQueueThatWasDeletedMeanwhile() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), httpPort)) {
      sendRequest(socket, "GET /v1/queues?counts=true");

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200")
          .contains("\"live\"")
          .doesNotContain("deleted");
    }
  }

  private static void sendRequest(Socket socket, String target) throws IOException {
    String request =
        target
            + " HTTP/1.1\r\nHost: "
            + HOST
            + "\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }

  /** Answers with an empty page that has a successor. Returns false if no request arrives. */
  private boolean answerNextPage() throws InterruptedException {
    Call call = pageCalls.poll(200, MILLISECONDS);
    if (call != null) {
      Response.Builder response = Response.newBuilder();
      response.getShardAdminBuilder().setNextCursor(call.getRequest().getShardAdmin().getCursor());
      transport.getLoops().get(0).execute(() -> call.respond(response));
    }
    return call != null;
  }

  private void onCall(Call call, String brokerAddress) {
    Request request = call.getRequest();
    if (request.hasReadState()
        || (request.hasShardAdmin() && !request.getShardAdmin().hasGetQueueStats())) {
      pageCalls.add(call);
    } else if (request.getLookupQueue().getName().equals("deleted")) {
      call.fail(FailureCode.QUEUE_NOT_FOUND, "no such queue");
    } else {
      call.respond(createResponse(request, brokerAddress));
    }
  }

  private static Response.Builder createResponse(Request request, String brokerAddress) {
    Response.Builder response = Response.newBuilder();
    if (request.hasGetRouting()) {
      response.setRouting(MockBroker.createRouting(brokerAddress));
    } else if (request.hasLookupQueue()) {
      response.getQueueBuilder().setQueueId(1);
    } else if (request.hasController()) {
      for (String name : List.of("deleted", "live")) {
        response
            .getControllerBuilder()
            .getQueuePageBuilder()
            .addQueuesBuilder()
            .getQueueBuilder()
            .setName(name);
      }
    }
    return response;
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
