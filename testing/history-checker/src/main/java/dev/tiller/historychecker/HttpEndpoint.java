package dev.tiller.historychecker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.TillerException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API of one broker. It is not proxied, so the caller is on that broker's side of a
 * partition.
 */
record HttpEndpoint(
    HttpClient client, int broker, String address, @Nullable String token, Duration timeout)
    implements Endpoint {
  /** The first has the guard. The others replace tickets that a change of leader has ended. */
  private static final int MAX_RETRY_URL_COUNT = 3;

  static HttpClient createClient(Path caFile) throws IOException, GeneralSecurityException {
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      trustStore.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return HttpClient.newBuilder().sslContext(context).version(HttpClient.Version.HTTP_1_1).build();
  }

  boolean passesProbe(String path) {
    try {
      return sendRequest(path, null).statusCode() == 200;
    } catch (IOException | InterruptedException unreachable) {
      return false;
    }
  }

  String readText(String path) {
    try {
      return sendRequest(path, null).body();
    } catch (IOException | InterruptedException exception) {
      throw new TillerException(ErrorCode.UNAVAILABLE, "no HTTP response: " + exception);
    }
  }

  @Override
  public IdempotentReceipt sendIdempotent(
      TestMessage message, String idempotencyKey, long createdAtMs) {
    Map<String, Object> body = encodeMessages(List.of(message)).get(0);
    body.keySet().removeAll(List.of("queue", "topic"));
    body.putAll(Map.of("idempotency_key", idempotencyKey, "created_at_ms", createdAtMs));
    JsonNode reply =
        callApi(
            (message.isForTopic() ? "/topics/" : "/queues/") + message.queue() + "/messages", body);
    return new IdempotentReceipt(
        reply.get("message_id").asText(), reply.get("duplicate").asBoolean());
  }

  @Override
  public String getName() {
    return "http-" + broker;
  }

  @Override
  public ProducerSession openProducer(String name) {
    return parseSession(callApi("/producers/" + name + "/open", Map.of()));
  }

  @Override
  public List<Boolean> sendMessages(
      String name, long epoch, long firstSequence, List<TestMessage> messages) {
    return callApi(
            "/producers/" + name + "/send",
            Map.of(
                "epoch",
                epoch,
                "first_sequence",
                firstSequence,
                "messages",
                encodeMessages(messages)))
        .findValues("duplicate")
        .stream()
        .map(JsonNode::asBoolean)
        .toList();
  }

  @Override
  public List<LeasedMessage> receiveMessages(
      String queue, int maxCount, int maxCountPerKey, int leaseMs, int waitMs) {
    JsonNode reply =
        callApi(
            "/queues/" + queue + "/receive",
            Map.of(
                "max_messages",
                maxCount,
                "max_messages_per_key",
                maxCountPerKey,
                "lease_ms",
                leaseMs,
                "wait_ms",
                waitMs));
    List<LeasedMessage> messages = new ArrayList<>();
    for (JsonNode node : reply.get("deliveries")) {
      Map<String, String> headers = new HashMap<>();
      node.path("headers")
          .properties()
          .forEach(header -> headers.put(header.getKey(), header.getValue().asText()));
      messages.add(
          new LeasedMessage(
              node.get("lease").asText(),
              queue,
              node.path("key").textValue(),
              node.get("body").asText(),
              headers,
              node.get("message_id").asText(),
              node.get("fencing_token").asLong(),
              node.get("attempt").asInt(),
              node.path("state").textValue(),
              node.path("timer_name").textValue()));
    }
    return messages;
  }

  @Override
  public boolean commitLease(Commit commit) {
    return callApi("/leases/" + commit.lease() + "/commit", encodeCommit(commit))
        .get("duplicate")
        .asBoolean();
  }

  @Override
  public List<CompletableFuture<Boolean>> commitLeases(List<Commit> commits) {
    List<Map<String, Object>> bodies = new ArrayList<>();
    for (Commit commit : commits) {
      Map<String, Object> body = encodeCommit(commit);
      body.put("lease", commit.lease());
      bodies.add(body);
    }
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    try {
      for (JsonNode result : callApi("/commits", Map.of("commits", bodies)).get("results")) {
        results.add(
            result.has("code")
                ? CompletableFuture.failedFuture(createException(result))
                : CompletableFuture.completedFuture(result.get("duplicate").asBoolean()));
      }
    } catch (TillerException failure) {
      commits.forEach(commit -> results.add(CompletableFuture.failedFuture(failure)));
    }
    return results;
  }

  private static Map<String, Object> encodeCommit(Commit commit) {
    Map<String, Object> body =
        new HashMap<>(
            Map.of(
                "outputs",
                encodeMessages(commit.outputs()),
                "message_count",
                commit.messageCount()));
    if (commit.state() != null) {
      body.put("state", commit.state());
      body.put("chained_state", commit.chained());
    }
    for (TimerOperation timer :
        commit.timers()) { // The workload changes at most one timer per commit.
      TestMessage message = timer.message();
      if (message == null) {
        body.put("cancel_timers", List.of(timer.name()));
      } else {
        body.put(
            "set_timers",
            List.of(
                Map.of(
                    "name",
                    timer.name(),
                    "delay_ms",
                    message.delayMs(),
                    "body",
                    message.getBody())));
      }
    }
    return body;
  }

  @Override
  public void nackLease(String lease, int delayMs) {
    callApi("/leases/" + lease + "/nack", Map.of("delay_ms", delayMs));
  }

  @Override
  public void releaseLease(String lease) {
    callApi("/leases/" + lease + "/release", Map.of());
  }

  @Override
  public void renewLease(String lease, int leaseMs) {
    callApi("/leases/" + lease + "/renew", Map.of("lease_ms", leaseMs));
  }

  @Override
  public String openAnonymousSession(String queue) {
    return callApi("/producers", Map.of("queue", queue)).get("id").asText();
  }

  @Override
  public void closeAnonymousSession(String producerId) {
    callApi("/producers/" + producerId + "/close", Map.of());
  }

  @Override
  public ProducerSession reopenProducer(String name, long previousEpoch) {
    return parseSession(
        callApi("/producers/" + name + "/open", Map.of("previous_epoch", previousEpoch)));
  }

  @Override
  public ProducerSession resetProducer(String name, long nextSequence) {
    return parseSession(
        callApi("/producers/" + name + "/reset", Map.of("next_sequence", nextSequence)));
  }

  private static ProducerSession parseSession(JsonNode reply) {
    return new ProducerSession(
        reply.get("id").asText(), reply.get("epoch").asLong(), reply.get("next_sequence").asLong());
  }

  private static TillerException createException(JsonNode problem) {
    return new TillerException(
        ErrorCode.valueOf(problem.get("code").asText()), problem.path("detail").asText());
  }

  @Override
  public @Nullable String readState(String queue, String key) {
    return callApi("/queues/" + queue + "/keys/" + key + "/state", null).path("state").textValue();
  }

  private static List<Map<String, Object>> encodeMessages(List<TestMessage> messages) {
    return messages.stream()
        .map(
            message -> {
              Map<String, Object> fields =
                  new HashMap<>(
                      Map.of(
                          message.isForTopic() ? "topic" : "queue",
                          message.queue(),
                          "body",
                          message.getBody(),
                          "headers",
                          message.getHeaders(),
                          "delay_ms",
                          message.delayMs()));
              if (message.key() != null) {
                fields.put("key", message.key());
              }
              return fields;
            })
        .toList();
  }

  JsonNode callApi(String path, @Nullable Map<String, Object> body) {
    return callApi(path, body, MAX_RETRY_URL_COUNT);
  }

  private JsonNode callApi(String path, @Nullable Map<String, Object> body, int remainingUrlCount) {
    try {
      HttpResponse<String> response = sendRequest("/v1" + path, body);
      JsonNode reply = History.JSON.readTree(response.body());
      if (reply.has("retry_url") && remainingUrlCount > 0) {
        return callApi(
            reply.get("retry_url").asText().substring("/v1".length()), body, remainingUrlCount - 1);
      }
      if (response.statusCode() >= 300) {
        throw createException(reply);
      }
      return reply;
    } catch (IOException | InterruptedException exception) {
      throw new TillerException(ErrorCode.OUTCOME_UNKNOWN, "no HTTP response: " + exception);
    }
  }

  /** Returns the reply to an SQS action, also if it is an error that an SDK would not retry. */
  JsonNode callSqs(String action, String invocationId, Map<String, Object> body) {
    try {
      HttpRequest.Builder request =
          createRequest("/")
              .header("Content-Type", "application/x-amz-json-1.0")
              .header("X-Amz-Target", "AmazonSQS." + action)
              .header("amz-sdk-invocation-id", invocationId)
              .POST(HttpRequest.BodyPublishers.ofByteArray(History.JSON.writeValueAsBytes(body)));
      if (token != null) {
        request.header("X-Amz-Security-Token", token);
      }
      var response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() == 429 || response.statusCode() >= 500) {
        throw new TillerException(ErrorCode.OUTCOME_UNKNOWN, response.body());
      }
      return History.JSON.readTree(response.body());
    } catch (IOException | InterruptedException exception) {
      throw new TillerException(ErrorCode.OUTCOME_UNKNOWN, "no HTTP response: " + exception);
    }
  }

  private HttpRequest.Builder createRequest(String path) {
    String scheme = token == null ? "http://" : "https://";
    return HttpRequest.newBuilder(URI.create(scheme + address + path)).timeout(timeout);
  }

  /** Sends a POST, or a GET if {@code body} is null. */
  private HttpResponse<String> sendRequest(String path, @Nullable Map<String, Object> body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = createRequest(path);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofByteArray(History.JSON.writeValueAsBytes(body)));
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
