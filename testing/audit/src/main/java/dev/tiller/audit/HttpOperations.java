package dev.tiller.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.AnonymousSession;
import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerException;
import dev.tiller.client.TimerChange;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The operations of docs/http.md. Each is one request to the next broker in turn, and a lost
 * connection is {@code OUTCOME_UNKNOWN}. Names and keys must be URL-safe. It is thread-safe.
 */
final class HttpOperations implements LowLevelClient {
  /** The documented 10 s, plus an allowance for the pauses of the broker. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final List<String> urls;
  private final History history;
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong commitCount = new AtomicLong();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  HttpOperations(List<String> urls, History history) {
    this.urls = urls;
    this.history = history;
  }

  @Override
  public CompletableFuture<ProducerSession> openProducer(String name, long previousEpoch) {
    return startEpoch(name + "/open", HttpJson.createObject().put("previous_epoch", previousEpoch));
  }

  @Override
  public CompletableFuture<ProducerSession> resetProducer(String name, long nextSequence) {
    return startEpoch(name + "/reset", HttpJson.createObject().put("next_sequence", nextSequence));
  }

  private CompletableFuture<ProducerSession> startEpoch(String path, ObjectNode body) {
    return postRequest("producers/" + path, body)
        .thenApply(
            reply ->
                new ProducerSession(
                    reply.required("id").asText(),
                    reply.required("epoch").asLong(),
                    reply.required("next_sequence").asLong()));
  }

  @Override
  public CompletableFuture<AnonymousSession> openAnonymousSession(@Nullable String queue) {
    return postRequest("producers", HttpJson.createObject().put("queue", queue))
        .thenApply(
            reply ->
                new AnonymousSession(
                    reply.required("id").asText(),
                    reply.required("epoch").asLong(),
                    reply.required("next_sequence").asLong()));
  }

  @Override
  public CompletableFuture<Void> closeAnonymousSession(String producerId) {
    return postRequest("producers/" + producerId + "/close", HttpJson.createObject())
        .thenAccept(reply -> {});
  }

  @Override
  public CompletableFuture<List<SendReceipt>> send(
      String producerId, long epoch, long firstSequence, List<Message> messages) {
    ObjectNode body =
        HttpJson.createObject().put("epoch", epoch).put("first_sequence", firstSequence);
    HttpJson.putMessages(body, "messages", messages);
    return postRequest("producers/" + producerId + "/send", body)
        .thenApply(reply -> HttpJson.decodeSendReceipts(producerId, epoch, reply));
  }

  @Override
  public CompletableFuture<List<Delivery>> receive(String queue, ReceiveOptions options) {
    ObjectNode body =
        HttpJson.createObject()
            .put("max_messages", options.maxMessages())
            .put("wait_ms", options.waitTime().toMillis())
            .put("lease_ms", options.leaseDuration().toMillis())
            .put("max_messages_per_key", options.maxMessagesPerKey());
    return postRequest("queues/" + queue + "/receive", body)
        .thenApply(reply -> HttpJson.decodeDeliveries(queue, reply));
  }

  @Override
  public CompletableFuture<CommitReceipt> commit(
      String lease,
      int messageCount,
      StateChange stateChange,
      List<Message> outputs,
      List<TimerChange> timers) {
    ObjectNode body = HttpJson.createObject().put("message_count", messageCount);
    HttpJson.putMessages(body, "outputs", outputs);
    for (TimerChange timer : timers) {
      if (timer.body() == null) {
        body.withArrayProperty("cancel_timers").add(timer.name());
      } else {
        body.withArrayProperty("set_timers")
            .addObject()
            .put("name", timer.name())
            .put("delay_ms", timer.delay().toMillis())
            .put("body_base64", timer.body());
      }
    }
    body.put("chained_state", stateChange.isChained());
    if (stateChange.isDeletion()) {
      body.putNull("state");
    } else if (stateChange.getNewState() != null) {
      body.put("state_base64", stateChange.getNewState());
    }
    CompletableFuture<JsonNode> result =
        commitCount.incrementAndGet() % 3 == 0
            ? commitInBatch(body.put("lease", lease))
            : postRequest("leases/" + lease + "/commit", body);
    return result.thenApply(reply -> new CommitReceipt(reply.required("duplicate").asBoolean()));
  }

  @Override
  public CompletableFuture<Void> defer(String lease, Duration delay) {
    ObjectNode body =
        HttpJson.createObject().put("action", "defer").put("delay_ms", delay.toMillis());
    return postRequest("leases/" + lease + "/nack", body).thenAccept(reply -> {});
  }

  @Override
  public CompletableFuture<Void> release(String lease) {
    return postRequest("leases/" + lease + "/release", HttpJson.createObject())
        .thenAccept(reply -> {});
  }

  @Override
  public CompletableFuture<Duration> renew(String lease, Duration leaseDuration) {
    ObjectNode body = HttpJson.createObject().put("lease_ms", leaseDuration.toMillis());
    return postRequest("leases/" + lease + "/renew", body).thenApply(reply -> leaseDuration);
  }

  @Override
  public CompletableFuture<Void> nack(String lease, @Nullable Duration delay, String error) {
    ObjectNode body = HttpJson.createObject().put("error", error);
    if (delay != null) {
      body.put("delay_ms", delay.toMillis());
    }
    return postRequest("leases/" + lease + "/nack", body).thenAccept(reply -> {});
  }

  @Override
  public CompletableFuture<Void> deadLetter(String lease, String error) {
    return postFinalNack(lease, error, "dead_letter");
  }

  @Override
  public CompletableFuture<Void> park(String lease, String error) {
    return postFinalNack(lease, error, "park");
  }

  private CompletableFuture<Void> postFinalNack(String lease, String error, String action) {
    ObjectNode body = HttpJson.createObject().put("error", error).put("action", action);
    return postRequest("leases/" + lease + "/nack", body).thenAccept(reply -> {});
  }

  @Override
  public CompletableFuture<Optional<byte[]>> readState(String queue, String key) {
    return sendRequest("queues/" + queue + "/keys/" + key + "/state", HttpRequest.newBuilder())
        .thenApply(reply -> Optional.ofNullable(HttpJson.decodeBytes(reply, "state")));
  }

  /** Puts an invalid commit first, whose refusal must not affect {@code commit}. */
  private CompletableFuture<JsonNode> commitInBatch(ObjectNode commit) {
    ObjectNode body = HttpJson.createObject();
    body.putArray("commits").add(HttpJson.createObject().put("lease", "invalid")).add(commit);
    return postRequest("commits", body)
        .thenApply(
            reply -> {
              String code = reply.at("/results/0/code").asText();
              history.addProbe(
                  Promise.HTTP_BATCH, "invalid lease", ErrorCode.INVALID_REQUEST, code);
              JsonNode result = reply.requiredAt("/results/1");
              return checkStatus("commits", result.path("status").asInt(200), result);
            });
  }

  private CompletableFuture<JsonNode> postRequest(String path, ObjectNode body) {
    return sendRequest(
        path, HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(body.toString())));
  }

  private CompletableFuture<JsonNode> sendRequest(String path, HttpRequest.Builder request) {
    String url = urls.get(Math.floorMod(requestCount.incrementAndGet(), urls.size()));
    request.uri(URI.create(url).resolve("/v1/" + path)).timeout(TIMEOUT);
    return client
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .exceptionally(
            failure -> {
              if (failure.getCause() instanceof HttpTimeoutException) {
                history.addProbe(Promise.HTTP_REPLY, url + " " + path, "a reply", failure);
              }
              throw new TillerException(ErrorCode.OUTCOME_UNKNOWN, failure.toString());
            })
        .thenCompose(
            response -> {
              JsonNode reply = HttpJson.parseText(response.body());
              return reply.has("retry_url")
                  ? sendRequest(reply.get("retry_url").asText().substring("/v1/".length()), request)
                  : CompletableFuture.completedFuture(
                      checkStatus(path, response.statusCode(), reply));
            });
  }

  /** Returns {@code reply}, or throws if it is a problem document. */
  private JsonNode checkStatus(String path, int status, JsonNode reply) {
    if (!reply.has("code")) {
      history.addProbe(Promise.HTTP_REPLY, path, 200, status);
      return reply;
    }
    ErrorCode code = ErrorCode.valueOf(reply.path("code").asText());
    history.addProbe(Promise.HTTP_REPLY, path + " " + reply, getExpectedStatus(code), status);
    throw new TillerException(code, reply.required("detail").asText());
  }

  private static String getExpectedStatus(ErrorCode code) {
    return switch (code) {
      case OUTCOME_UNKNOWN, UNAVAILABLE -> "503";
      case OVERLOADED -> "429";
      case LEASE_EXPIRED, FENCED_EPOCH, SEQUENCE_GAP -> "409";
      case QUEUE_NOT_FOUND -> "404";
      default -> "no reply with code " + code;
    };
  }
}
