package dev.tiller.sqs;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A load balancer that loses and repeats requests. Each copy goes to a random broker. */
final class FaultyProxy implements AutoCloseable {
  enum Fault {
    DROP_REQUEST,
    DROP_RESPONSE,
    REPEAT_CONCURRENTLY,
    REPEAT_LATE,
    /** The request is delivered only after the SDK has repeated it. */
    DELAY_REQUEST
  }

  /** Each fault affects one of this many requests. */
  private static final int FAULT_INTERVAL = 25;

  private static final long LATE_DELAY_MS = 1500;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Random random = new Random(1);
  private final Map<Fault, Integer> faultCounts = new ConcurrentHashMap<>();
  private final Queue<CompletableFuture<?>> copies = new ConcurrentLinkedQueue<>();
  private final List<String> brokerUrls;
  private final HttpServer server;

  FaultyProxy(List<String> brokerUrls) throws IOException {
    this.brokerUrls = brokerUrls;
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  Map<Fault, Integer> getFaultCounts() {
    return faultCounts;
  }

  /** Waits until the copies of all requests so far have been answered or have failed. */
  void awaitCopies() {
    List.copyOf(copies).forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  /** Closing an exchange without a response closes its connection. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder()
              .POST(
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      exchange
          .getRequestHeaders()
          .forEach(
              (name, values) -> {
                if (name.matches("(?i)(x-)?amz.*|authorization|content-type")) {
                  request.header(name, values.get(0));
                }
              });
      int draw = random.nextInt(FAULT_INTERVAL);
      Fault fault = draw < Fault.values().length ? Fault.values()[draw] : null;
      if (fault != null) {
        faultCounts.merge(fault, 1, Integer::sum);
      }
      if (fault == Fault.REPEAT_CONCURRENTLY) {
        sendCopy(request, 0);
      } else if (fault == Fault.REPEAT_LATE || fault == Fault.DELAY_REQUEST) {
        sendCopy(request, LATE_DELAY_MS);
      }
      if (fault == Fault.DROP_REQUEST || fault == Fault.DELAY_REQUEST) {
        return;
      }
      HttpResponse<byte[]> response = forwardRequest(request).join();
      if (response != null && fault != Fault.DROP_RESPONSE) {
        for (String name : List.of("Content-Type", "x-amzn-query-error")) {
          response
              .headers()
              .firstValue(name)
              .ifPresent(value -> exchange.getResponseHeaders().set(name, value));
        }
        exchange.sendResponseHeaders(response.statusCode(), response.body().length);
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private void sendCopy(HttpRequest.Builder request, long delayMs) {
    HttpRequest.Builder copy = request.copy();
    copies.add(
        CompletableFuture.runAsync(
                () -> {}, CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS))
            .thenCompose(unused -> forwardRequest(copy)));
  }

  /** The result is null if the broker is down. */
  private CompletableFuture<HttpResponse<byte[]>> forwardRequest(HttpRequest.Builder request) {
    URI uri = URI.create(brokerUrls.get(random.nextInt(brokerUrls.size())) + "/");
    return client
        .sendAsync(request.copy().uri(uri).build(), HttpResponse.BodyHandlers.ofByteArray())
        .exceptionally(failure -> null);
  }
}
