package dev.tiller.cli.bench.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.cli.security.SecurityFiles;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends and consumes over HTTP, with threads that each make one request at a time. */
final class HttpLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 24;
  private static final int MAX_BATCH_MESSAGES = 200;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int RECEIVE_WAIT_MS = 20;

  private final Vertx vertx = Vertx.vertx();
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final List<HttpClient> clients = new ArrayList<>();
  private final String authorization;

  HttpLoad(LocalCluster cluster, @Nullable SecurityFiles security) throws IOException {
    authorization = security == null ? "" : "Bearer " + security.readRootToken();
    List<LocalBroker> brokers = cluster.getBrokers().stream().filter(LocalBroker::isAlive).toList();
    for (int index = 0; index < THREAD_COUNT; index++) {
      URI url = URI.create(brokers.get(index % brokers.size()).getHttpUrl());
      HttpClientOptions options =
          new HttpClientOptions().setDefaultHost(url.getHost()).setDefaultPort(url.getPort());
      if (security != null) {
        options
            .setSsl(true)
            .setTrustOptions(new PemTrustOptions().addCertPath(security.getCaFile().toString()));
      }
      clients.add(vertx.createHttpClient(options));
    }
  }

  void sendMessages(MessageSet messages) throws InterruptedException, ExecutionException {
    AtomicInteger nextIndex = new AtomicInteger();
    runOnClients(messages, client -> sendBatches(client, messages, nextIndex));
  }

  void consumeMessages(MessageSet messages, boolean batchCommits)
      throws InterruptedException, ExecutionException {
    runOnClients(
        messages,
        client -> {
          while (messages.getRemainingCommits().getCount() > 0) {
            List<String> leases = receiveLeases(client, messages);
            if (batchCommits) {
              commitBatch(client, leases);
            } else {
              leases.forEach(lease -> postJson(client, "/v1/leases/" + lease + "/commit", "{}"));
            }
            leases.forEach(lease -> messages.getRemainingCommits().countDown());
          }
        });
  }

  @Override
  public void close() {
    executor.shutdownNow();
    vertx.close().await();
  }

  private void sendBatches(HttpClient client, MessageSet messages, AtomicInteger nextIndex) {
    String path = "/v1/producers/" + UUID.randomUUID();
    long epoch = postJson(client, path + "/open", "").getLong("epoch");
    int batchSize = computeBatchSize(messages);
    long sequence = 1;
    for (int start = nextIndex.getAndAdd(batchSize);
        start < messages.getMessageCount();
        start = nextIndex.getAndAdd(batchSize)) {
      String prefix = "{\"epoch\":" + epoch + ",\"first_sequence\":" + sequence + ",\"messages\":[";
      postJson(
          client,
          path + "/send",
          IntStream.range(start, Math.min(start + batchSize, messages.getMessageCount()))
              .mapToObj(messages::formatJson)
              .collect(Collectors.joining(",", prefix, "]}")));
      sequence += batchSize;
    }
  }

  private List<String> receiveLeases(HttpClient client, MessageSet messages) {
    String options =
        JsonObject.of("max_messages", computeBatchSize(messages), "wait_ms", RECEIVE_WAIT_MS)
            .encode();
    JsonArray deliveries =
        postJson(client, "/v1/queues/" + messages.getQueue() + "/receive", options)
            .getJsonArray("deliveries");
    List<String> leases = new ArrayList<>();
    for (int index = 0; index < deliveries.size(); index++) {
      JsonObject delivery = deliveries.getJsonObject(index);
      messages.recordDelivery(delivery.getString("body").getBytes(UTF_8));
      leases.add(delivery.getString("lease"));
    }
    return leases;
  }

  private void commitBatch(HttpClient client, List<String> leases) {
    List<JsonObject> commits = leases.stream().map(lease -> JsonObject.of("lease", lease)).toList();
    JsonArray results =
        postJson(client, "/v1/commits", JsonObject.of("commits", commits).encode())
            .getJsonArray("results");
    for (int index = 0; index < results.size(); index++) {
      if (results.getJsonObject(index).containsKey("code")) {
        throw new IllegalStateException("a commit failed: " + results.getJsonObject(index));
      }
    }
  }

  private static int computeBatchSize(MessageSet messages) {
    return messages.isSequential()
        ? 1
        : Math.min(MAX_BATCH_MESSAGES, MAX_BATCH_BYTES / messages.getBodyBytes());
  }

  private JsonObject postJson(HttpClient client, String path, String body) {
    Buffer content = Buffer.buffer(body);
    JsonObject reply =
        client
            .request(HttpMethod.POST, path)
            .compose(
                request -> {
                  // The body handler must be in place before the response can arrive.
                  io.vertx.core.Future<Buffer> response =
                      request.response().compose(received -> received.body());
                  request.putHeader("Authorization", authorization).end(content);
                  return response;
                })
            .await()
            .toJsonObject();
    if (reply.containsKey("code")) {
      throw new IllegalStateException("POST " + path + " failed: " + reply);
    }
    return reply;
  }

  private void runOnClients(MessageSet messages, Consumer<HttpClient> task)
      throws InterruptedException, ExecutionException {
    for (Future<Object> result :
        executor.invokeAll(
            clients.stream()
                .limit(messages.isSequential() ? 1 : THREAD_COUNT)
                .map(client -> Executors.callable(() -> task.accept(client)))
                .toList())) {
      result.get();
    }
  }
}
