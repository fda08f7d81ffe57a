package dev.tiller.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.localcluster.LocalBroker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An HTTP proxy in front of one broker that records requests and injects faults. */
final class FaultyProxy implements AutoCloseable {
  enum Action {
    FORWARD,
    REFUSE,
    DROP_RESPONSE,
    REPLACE_RESPONSE,
    /** Forwards the request, and answers with a problem document that has a code of Tiller's. */
    REPLACE_WITH_PROBLEM,
    /** Forwards the request, and answers as a broker without a quorum answers its repetition. */
    REPLACE_WITH_REFUSAL,
    /** Answers with status 200 and an empty object, without forwarding. */
    FAKE_SUCCESS
  }

  record Request(String path, @Nullable String clusterId, String body) {}

  private static final String CLUSTER_HEADER = "Tiller-Cluster-Id";
  private static final String TIMERS_HEADER = "Tiller-Accepts-Timers";
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final String brokerUrl;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final Set<InetSocketAddress> peers = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable Runnable> successAction = new AtomicReference<>();
  private volatile Set<InetSocketAddress> refusedPeers = Set.of();
  private volatile Function<String, Action> policy = path -> Action.FORWARD;
  private volatile Consumer<Request> requestListener = request -> {};

  FaultyProxy(LocalBroker broker) throws IOException {
    brokerUrl = broker.getHttpUrl();
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  List<Request> getRequests() {
    return List.copyOf(requests);
  }

  /** Applies {@code actions} to successive requests whose path has the suffix. The last repeats. */
  void setActions(String pathSuffix, Action... actions) {
    AtomicInteger matchCount = new AtomicInteger();
    policy =
        path ->
            path.endsWith(pathSuffix)
                ? actions[Math.min(matchCount.getAndIncrement(), actions.length - 1)]
                : Action.FORWARD;
  }

  void refusePaths(String... suffixes) {
    policy = path -> Stream.of(suffixes).anyMatch(path::endsWith) ? Action.REFUSE : Action.FORWARD;
  }

  /** Acts as a TCP load balancer whose existing connections lead to a broker that is cut off. */
  void refuseExistingConnections() {
    refusedPeers = Set.copyOf(peers);
  }

  void forwardAll() {
    setActions("", Action.FORWARD);
  }

  /** Forwards each send twice, with {@code action} in between, and returns the second response. */
  void duplicateSends(Runnable action) {
    requestListener =
        request -> {
          if (request.path().endsWith("/send")) {
            repeatRequest(request);
            action.run();
          }
        };
  }

  /** Runs {@code action} instead of returning the next response with status 200. */
  void dropNextSuccess(Runnable action) {
    successAction.set(action);
  }

  void repeatRequestsContaining(String text) {
    requests.stream().filter(request -> request.body().contains(text)).forEach(this::repeatRequest);
  }

  /** Delivers another copy of a recorded POST request to the broker. */
  void repeatRequest(Request request) {
    forwardRequest("POST", request.path(), List.of(), request.body().getBytes(UTF_8));
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getRawPath();
      byte[] body = exchange.getRequestBody().readAllBytes();
      Request request =
          new Request(
              path, exchange.getRequestHeaders().getFirst(CLUSTER_HEADER), new String(body, UTF_8));
      requests.add(request);
      requestListener.accept(request);
      peers.add(exchange.getRemoteAddress());
      Action action =
          refusedPeers.contains(exchange.getRemoteAddress()) ? Action.REFUSE : policy.apply(path);
      if (action == Action.REFUSE) {
        sendProblem(exchange, 503, "UNAVAILABLE");
        return;
      }
      if (action == Action.FAKE_SUCCESS) {
        sendResponse(exchange, 200, "{}".getBytes(UTF_8));
        return;
      }
      HttpResponse<byte[]> response =
          forwardRequest(
              exchange.getRequestMethod(),
              exchange.getRequestURI().toString(),
              exchange.getRequestHeaders().getOrDefault(TIMERS_HEADER, List.of()),
              body);
      Runnable replacement = response.statusCode() == 200 ? successAction.getAndSet(null) : null;
      if (replacement != null) {
        replacement.run();
        return;
      }
      if (action == Action.FORWARD || action == Action.REPLACE_WITH_REFUSAL) {
        exchange
            .getResponseHeaders()
            .put(CLUSTER_HEADER, response.headers().allValues(CLUSTER_HEADER));
      }
      switch (action) {
        case FORWARD -> sendResponse(exchange, response.statusCode(), response.body());
        case REPLACE_RESPONSE ->
            sendResponse(exchange, 502, "<h1>Bad Gateway</h1>".getBytes(UTF_8));
        case REPLACE_WITH_PROBLEM -> sendProblem(exchange, 403, "PERMISSION_DENIED");
        case REPLACE_WITH_REFUSAL -> sendProblem(exchange, 503, "UNAVAILABLE");
        default -> {}
      }
    }
  }

  private HttpResponse<byte[]> forwardRequest(
      String method, String path, List<String> timerHeaders, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(brokerUrl + path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    timerHeaders.forEach(value -> request.header(TIMERS_HEADER, value));
    return CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  private static void sendProblem(HttpExchange exchange, int status, String code)
      throws IOException {
    sendResponse(
        exchange, status, JsonOutput.encodeValue(Map.of("code", code, "detail", "injected")));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
