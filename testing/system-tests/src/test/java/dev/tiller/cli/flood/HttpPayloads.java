package dev.tiller.cli.flood;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.cli.http.HttpCaller;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.protocol.Limits;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** HTTP requests at their limits. In a body, single quotes stand for double quotes. */
final class HttpPayloads {
  /** These are sent without a body. */
  private static final List<String> SMALL_ROUTES =
      """
      GET /
      GET /healthz
      GET /readyz
      GET /safe-to-stop
      GET /metrics
      GET /openapi.json
      GET /v1/cluster?all_shards=true
      GET /v1/cluster/metrics
      GET /v1/quotas
      PUT /v1/quotas/{prefix}
      DELETE /v1/quotas/{prefix}
      POST /v1/tokens/{name}/rotate
      POST /v1/tokens/{name}/finish-rotation
      POST /v1/tokens/{name}/cancel-rotation
      GET /v1/topics?limit=1000
      PUT /v1/topics/{topic}
      GET /v1/topics/{topic}
      DELETE /v1/topics/{topic}
      PUT /v1/topics/{topic}/subscriptions/{queue}
      DELETE /v1/topics/{topic}/subscriptions/{queue}
      PUT /v1/queues/{queue}
      GET /v1/queues/{queue}
      GET /v1/queue-ranking?sort=age&limit=1000
      GET /v1/queue-metrics?limit=1000
      GET /v1/queues/{queue}/workers
      POST /v1/queues/{queue}/retry
      POST /v1/queues/{queue}/purge
      POST /v1/queues/{queue}/redrive
      GET /v1/queues/{queue}/keys/{key}
      POST /v1/producers
      POST /v1/producers/{id}/close
      POST /v1/producers/{id}/open
      GET /v1/producers/{id}
      DELETE /v1/producers/{id}
      POST /v1/producers/{id}/reset
      GET /v1/producers?limit=10000
      POST /v1/leases/{lease}/renew
      POST /v1/leases/{lease}/release
      POST /v1/heads/{head}/retry
      POST /v1/heads/{head}/discard
      """
          .lines()
          .toList();

  private static final Pattern PARAMETER = Pattern.compile("\\{(\\w+)}");

  private final LocalBroker broker;
  private final int port;
  private final List<Flood.Payload> payloads = new ArrayList<>();
  private final Map<String, String> parameters =
      new HashMap<>(
          Map.of(
              "queue",
              FloodData.SINK,
              "key",
              "k0",
              "id",
              "http",
              "head",
              "absent",
              "topic",
              "events"));

  private HttpPayloads(LocalBroker broker) {
    this.broker = broker;
    port = URI.create(broker.getHttpUrl()).getPort();
  }

  static List<Flood.Payload> createPayloads(
      TillerClient client, FloodData data, LocalBroker broker) {
    HttpPayloads builder = new HttpPayloads(broker);
    builder.parameters.put("lease", data.createLease());
    builder.parameters.put("prefix", "unused");
    builder.parameters.put("name", "unused");
    SMALL_ROUTES.forEach(route -> builder.addRequest(route, ""));
    builder.addGuardedRequest("POST", "/v1/queues/{queue}/purge", "");
    builder.addWrites(client, data);
    builder.addReads();
    builder.addSqsRequests();
    return builder.payloads;
  }

  /** Returns requests that wait for {@link BlockedWrites}, or for the sink's shard itself. */
  static List<Flood.Payload> createWaitingPayloads(
      TillerClient client, FloodData data, LocalBroker broker) {
    HttpPayloads builder = new HttpPayloads(broker);
    builder.parameters.put("id", BlockedWrites.PRODUCER);
    builder.parameters.put("key", BlockedWrites.KEY);
    builder.addSmallRoutes("{id}");
    builder.addGuardedRequest("DELETE", "/v1/producers/{id}", "");
    builder.addGuardedRequest("POST", "/v1/producers/{id}/reset", "{'next_sequence':1}");
    BlockedWrites.QUEUES.forEach(builder::addWaitingQueueRequests);

    QueueOptions options = QueueOptions.DEFAULT.withDeadLetterQueue(FloodData.SINK);
    client.getAdminClient().createQueue("failing", options).join();
    builder.parameters.put("lease", data.createLease("failing", "key"));
    builder.addRequest("POST /v1/leases/{lease}/nack", "{'action':'dead_letter'}");
    builder.parameters.put("queue", "failing");
    builder.addGuardedRequest("PUT", "/v1/queues/{queue}", "{'max_depth':10}");
    client.getAdminClient().createQueue("deleted", QueueOptions.DEFAULT).join();
    builder.parameters.put("queue", "deleted");
    builder.addGuardedRequest("DELETE", "/v1/queues/{queue}", "");
    return builder.payloads;
  }

  /** The first copy may use the ticket. The others change nothing, but wait for their shard. */
  private void addGuardedRequest(String method, String route, String body) {
    String path = fillParameters(route);
    String retryUrl = HttpCaller.forBroker(broker).fetchRetryUrl(method, path, body);
    addRequest(method + " " + route + retryUrl.substring(path.length()), body);
  }

  private String fillParameters(String route) {
    return PARAMETER.matcher(route).replaceAll(match -> parameters.get(match.group(1)));
  }

  private void addSmallRoutes(String parameter) {
    SMALL_ROUTES.stream()
        .filter(route -> route.contains(parameter) && !route.contains("{topic}"))
        .forEach(route -> addRequest(route, ""));
  }

  private void addWaitingQueueRequests(String queue) {
    parameters.put("queue", queue);
    addSmallRoutes("{queue}");
    addGuardedRequest("POST", "/v1/queues/{queue}/purge", "");
    for (String path : List.of("messages", "keys", "states", "keys/{key}/state")) {
      addRequest("GET /v1/queues/{queue}/" + path, "");
    }
    addRequest("POST /v1/queues/{queue}/receive", "{'wait_ms':60000}");
    String redrive = "{'target_queue':'" + FloodData.SINK + "'}";
    addRequest("POST /v1/queues/{queue}/redrive", redrive);
    addGuardedRequest("POST", "/v1/queues/{queue}/redrive", redrive);
  }

  private void addWrites(TillerClient client, FloodData data) {
    String largestBody = "x".repeat(Limits.MAX_BODY_BYTES);
    addRequest("POST /v1/leases/{lease}/nack", "{'error':'" + largestBody + "'}");
    client.getAdminClient().getTopicAdmin().putTopic(parameters.get("topic")).join();
    client
        .getAdminClient()
        .getTopicAdmin()
        .putSubscription(parameters.get("topic"), FloodData.SINK)
        .join();
    String idempotentSend = "{'idempotency_key':'once','body':'" + largestBody + "'}";
    addRequest("POST /v1/queues/{queue}/messages", idempotentSend);
    addRequest("POST /v1/topics/{topic}/messages", idempotentSend);
    String headers =
        FloodData.HEADERS.keySet().stream()
            .map(name -> "'" + name + "':'v'")
            .collect(Collectors.joining(",", "'body':'','headers':{", "}"));
    String largeMessages = formatMessages(15, "'body':'" + largestBody + "'");
    String headerMessages = formatMessages(Limits.MAX_OUTPUTS_PER_COMMIT, headers);
    for (String messages :
        List.of(
            largeMessages,
            headerMessages,
            formatMessages(Limits.MAX_MESSAGES_PER_SEND, "'body':''"))) {
      parameters.put("id", "http-" + payloads.size());
      long epoch = client.getLowLevelClient().openProducer(parameters.get("id")).join().epoch();
      addRequest(
          "POST /v1/producers/{id}/send",
          "{'epoch':%d,'first_sequence':1,'messages':%s}".formatted(epoch, messages));
    }
    parameters.put("lease", data.createLease());
    String commit = "{'lease':'" + parameters.get("lease") + "','outputs':%s}";
    addRequest("POST /v1/leases/{lease}/commit", commit.formatted(largeMessages));
    addRequest("POST /v1/leases/{lease}/commit", commit.formatted(headerMessages));
    for (String commits :
        List.of(
            formatArray(2, commit.formatted(largeMessages)),
            formatArray(1000, commit.formatted(formatMessages(80, "'body':''"))),
            formatArray(1000, commit.formatted(formatMessages(1000, "'body':''"))))) {
      addRequest("POST /v1/commits", "{'commits':" + commits + "}");
    }
    String renewal = "{'lease':'%s'}".formatted(parameters.get("lease"));
    addRequest("POST /v1/renewals", "{'renewals':" + formatArray(1000, renewal) + "}");
    parameters.put("queue", "absent");
    addRequest("DELETE /v1/queues/{queue}", "");
  }

  private void addReads() {
    addRequest("GET /v1/queues?limit=10000&counts=true", "");
    for (String queue : FloodData.FILLED_QUEUES) {
      parameters.put("queue", queue);
      addRequest("GET /v1/queues/{queue}/messages?limit=10000", "");
      int runLength = queue.equals(FloodData.LARGE_STATES) ? 1000 : 1;
      addRequest(
          "POST /v1/queues/{queue}/receive",
          "{'max_messages':10000,'max_messages_per_key':%d,'lease_ms':1000,'wait_ms':60000}"
              .formatted(runLength));
    }
    parameters.put("queue", FloodData.LARGE_KEYS);
    addRequest("GET /v1/queues/{queue}/keys?limit=10000", "");
    parameters.put("queue", FloodData.LARGE_STATES);
    addRequest("GET /v1/queues/{queue}/keys/{key}/state", "");
    addRequest("GET /v1/queues/{queue}/states?limit=10000", "");
  }

  private void addSqsRequests() {
    String largestBody = "'MessageBody':'" + "x".repeat(Limits.MAX_BODY_BYTES) + "'";
    addSqsRequest("SendMessage", FloodData.SINK, largestBody);
    addSqsRequest(
        "SendMessageBatch",
        FloodData.SINK,
        "'Entries':" + formatArray(30, "{" + largestBody + "}"));
    addSqsRequest("UntagQueue", FloodData.SINK, "'TagKeys':" + formatArray(5_000_000, "{}"));
    for (String queue : FloodData.FILLED_QUEUES) {
      addSqsRequest(
          "ReceiveMessage",
          queue,
          "'MaxNumberOfMessages':10,'VisibilityTimeout':1,'MessageAttributeNames':['All']");
    }
  }

  private void addSqsRequest(String action, String queue, String fields) {
    addRequest(
        "POST /",
        "X-Amz-Target: AmazonSQS." + action + "\r\n",
        "{'QueueUrl':'%s',%s}".formatted(queue, fields));
  }

  private void addRequest(String route, String body) {
    addRequest(route, "", body);
  }

  private void addRequest(String route, String headerLines, String body) {
    String request =
        "%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
            .formatted(fillParameters(route), headerLines, body.length(), body.replace('\'', '"'));
    // The replies of static routes fill a socket only if their requests are pipelined.
    payloads.add(
        Flood.Payload.create(
            route.replaceAll("\\?.*", ""),
            port,
            new byte[0],
            request
                .repeat(route.startsWith("GET") && !route.contains("/v1/") ? 16 : 1)
                .getBytes(UTF_8)));
  }

  private static String formatMessages(int count, String fields) {
    return formatArray(count, "{'queue':'" + FloodData.SINK + "'," + fields + "}");
  }

  private static String formatArray(int count, String element) {
    return "[" + String.join(",", Collections.nCopies(count, element)) + "]";
  }
}
