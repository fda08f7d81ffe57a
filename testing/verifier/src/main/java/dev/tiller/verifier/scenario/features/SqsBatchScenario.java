package dev.tiller.verifier.scenario.features;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Fills and drains a queue in batches of ten unkeyed messages, through the native HTTP API and the
 * SQS API in turn. Each connection has one request at a time.
 */
public final class SqsBatchScenario implements Scenario {
  private static final int MESSAGE_COUNT = 200_000;
  private static final int ROUND_COUNT = 3;
  private static final int CONNECTION_COUNT = 24;
  private static final int BATCH_SIZE = 10;
  private static final String BODY = "x".repeat(100);

  private record Rates(double sendsPerSecond, double commitsPerSecond) {}

  /** One connection's use of an API on one queue. */
  private interface BatchCaller {
    void sendBatch();

    /** Receives and commits up to one batch, and returns its size. */
    int consumeBatch();
  }

  @Override
  public String getName() {
    return "sqs-batches";
  }

  @Override
  public String getDescription() {
    return "SQS batches reach 70% of the native HTTP API's rate at the same batch size.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    // HttpURLConnection closes the idle connections beyond this count.
    System.setProperty("http.maxConnections", Integer.toString(CONNECTION_COUNT));
    int batchCount = context.applyScale(MESSAGE_COUNT / BATCH_SIZE);
    try (LocalCluster cluster = context.startCluster(3);
        TillerClient client = cluster.createClientBuilder().build()) {
      // A split would favor whichever trials follow it.
      client.getAdminClient().setBalancingEnabled(false).join();
      String queue = "batches";
      postJson(cluster.getBroker(0).getHttpUrl(), "CreateQueue", Map.of("QueueName", queue));
      RateComparison sends = new RateComparison(report, "sqs.send");
      RateComparison commits = new RateComparison(report, "sqs.consume");
      for (int round = 0; round <= ROUND_COUNT; round++) {
        Rates nativeRates = measureRates(cluster, batchCount, url -> new NativeCaller(url, queue));
        Rates sqsRates = measureRates(cluster, batchCount, url -> new SqsCaller(url, queue));
        if (round > 0) {
          sends.addRound(nativeRates.sendsPerSecond(), sqsRates.sendsPerSecond());
          commits.addRound(nativeRates.commitsPerSecond(), sqsRates.commitsPerSecond());
        }
      }
      QueueStats stats = client.getAdminClient().getMessageAdmin().getQueueStats(queue).join();
      long expectedCount = 2L * (ROUND_COUNT + 1) * batchCount * BATCH_SIZE;
      report.expectAtMost(
          "sqs.miscounted_messages",
          (double)
              (Math.abs(stats.storedTotal() - expectedCount)
                  + Math.abs(stats.committedTotal() - expectedCount)),
          0);
      sends.expectMedianRatio(0.7);
      commits.expectMedianRatio(0.7);
    }
  }

  private static Rates measureRates(
      LocalCluster cluster, int batchCount, Function<String, BatchCaller> callerFactory) {
    List<BatchCaller> callers =
        IntStream.range(0, CONNECTION_COUNT)
            .mapToObj(index -> callerFactory.apply(cluster.getBroker(index % 3).getHttpUrl()))
            .toList();
    int messageCount = batchCount * BATCH_SIZE;
    AtomicInteger unsentBatchCount = new AtomicInteger(batchCount);
    AtomicInteger uncommittedCount = new AtomicInteger(messageCount);
    long startNs = System.nanoTime();
    Threads.runInParallel(
        CONNECTION_COUNT,
        index -> {
          while (unsentBatchCount.getAndDecrement() > 0) {
            callers.get(index).sendBatch();
          }
        });
    long sentNs = System.nanoTime();
    Threads.runInParallel(
        CONNECTION_COUNT,
        index -> {
          while (uncommittedCount.get() > 0) {
            uncommittedCount.addAndGet(-callers.get(index).consumeBatch());
          }
        });
    return new Rates(
        messageCount * 1e9 / (sentNs - startNs), messageCount * 1e9 / (System.nanoTime() - sentNs));
  }

  /** Takes an empty {@code sqsAction} for the native API. Throws unless every entry succeeds. */
  private static JsonNode postJson(String url, String sqsAction, Map<String, ?> body) {
    try {
      HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      if (!sqsAction.isEmpty()) {
        connection.setRequestProperty("X-Amz-Target", "AmazonSQS." + sqsAction);
        connection.setRequestProperty("amz-sdk-invocation-id", UUID.randomUUID().toString());
      }
      Json.MAPPER.writeValue(connection.getOutputStream(), body);
      JsonNode reply = Json.MAPPER.readTree(connection.getInputStream());
      if (!reply.path("Failed").isEmpty() || reply.findValue("code") != null) {
        throw new IllegalStateException(url + " answered " + reply);
      }
      return reply;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Its session is on the queue's shard, which is the native API's fastest way to send. */
  private static final class NativeCaller implements BatchCaller {
    private final String url;
    private final String queue;
    private final JsonNode session;
    private long nextSequence = 1;

    NativeCaller(String url, String queue) {
      this.url = url + "/v1";
      this.queue = queue;
      session = postJson(this.url + "/producers", "", Map.of("queue", queue));
    }

    @Override
    public void sendBatch() {
      postJson(
          url + "/producers/" + URLEncoder.encode(session.get("id").asText(), UTF_8) + "/send",
          "",
          Map.of(
              "epoch",
              session.get("epoch"),
              "first_sequence",
              nextSequence,
              "messages",
              Collections.nCopies(BATCH_SIZE, Map.of("queue", queue, "body", BODY))));
      nextSequence += BATCH_SIZE;
    }

    @Override
    public int consumeBatch() {
      List<String> leases =
          postJson(url + "/queues/" + queue + "/receive", "", Map.of("max_messages", BATCH_SIZE))
              .findValuesAsText("lease");
      if (!leases.isEmpty()) {
        postJson(
            url + "/commits",
            "",
            Map.of("commits", leases.stream().map(lease -> Map.of("lease", lease)).toList()));
      }
      return leases.size();
    }
  }

  private record SqsCaller(String url, String queue) implements BatchCaller {
    @Override
    public void sendBatch() {
      postEntries("SendMessageBatch", "MessageBody", Collections.nCopies(BATCH_SIZE, BODY));
    }

    @Override
    public int consumeBatch() {
      List<String> handles =
          postJson(
                  url,
                  "ReceiveMessage",
                  Map.of("QueueUrl", queue, "MaxNumberOfMessages", BATCH_SIZE))
              .findValuesAsText("ReceiptHandle");
      if (!handles.isEmpty()) {
        postEntries("DeleteMessageBatch", "ReceiptHandle", handles);
      }
      return handles.size();
    }

    private void postEntries(String action, String field, List<String> values) {
      List<Map<String, String>> entries =
          IntStream.range(0, values.size())
              .mapToObj(index -> Map.of("Id", Integer.toString(index), field, values.get(index)))
              .toList();
      postJson(url, action, Map.of("QueueUrl", queue, "Entries", entries));
    }
  }
}
