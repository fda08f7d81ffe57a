package dev.tiller.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.tracing.OpenTelemetryInterceptor;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Scope;
import io.opentelemetry.sdk.testing.junit5.OpenTelemetryExtension;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;

@ExtendWith(TillerExtension.class)
class OpenTelemetryTest {
  @RegisterExtension
  static final OpenTelemetryExtension TELEMETRY = OpenTelemetryExtension.create();

  private static final byte[] BODY = {1};

  private TillerClient client;

  @BeforeEach
  void connectClient(EmbeddedBroker broker) {
    client =
        TillerClient.builder(broker.getBootstrap())
            .interceptor(new OpenTelemetryInterceptor(TELEMETRY.getOpenTelemetry()))
            .build();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void eachAttemptsSpanHasItsOutcome() {
    String queue = createQueue();
    sendMessage(queue, "a");
    AtomicInteger callCount = new AtomicInteger();
    client
        .newWorker(queue)
        .onError(error -> {})
        .start(
            (message, transaction) -> {
              switch (callCount.incrementAndGet()) {
                case 1 -> throw new IllegalStateException("scripted");
                case 2 -> transaction.nack(Duration.ZERO);
                case 3 -> transaction.defer(Duration.ZERO);
                case 4 -> transaction.send("missing", null, BODY);
                case 5 -> {}
                default -> transaction.park("scripted");
              }
            });
    sendMessage(queue, "a");

    assertThat(awaitSpans(6))
        .map(OpenTelemetryTest::formatSpan)
        .containsExactly(
            "ERROR handler_failed java.lang.IllegalStateException",
            "ERROR nacked nacked",
            "UNSET deferred null",
            "ERROR commit_failed QUEUE_NOT_FOUND",
            "UNSET committed null",
            "ERROR parked parked");
  }

  @Test
  void handlerThatSucceedsAfterItsLeaseHasEndedIsAnError() {
    String queue = createQueue();
    sendMessage(queue, "a");
    client
        .newWorker(queue)
        .onError(error -> {})
        .start(
            (message, transaction) ->
                client.getAdminClient().getMessageAdmin().purgeQueue(queue, count -> {}).join());

    assertThat(formatSpan(awaitSpans(1).get(0))).isEqualTo("ERROR commit_failed LEASE_EXPIRED");
  }

  @Test
  @SuppressWarnings("try") // The scope is only closed.
  void traceContinuesFromTheSendThroughAnAsynchronousOutput() {
    String dispatch = createQueue();
    String billing = createQueue();
    Span request =
        TELEMETRY.getOpenTelemetry().getTracer("test").spanBuilder("request").startSpan();
    try (Scope scope = request.makeCurrent()) {
      sendMessage(dispatch, "a");
    }
    client
        .newWorker(dispatch)
        .startAsync(
            (message, transaction) ->
                CompletableFuture.runAsync(() -> transaction.send(billing, null, BODY)));
    SpanData first = awaitSpans(1).get(0);
    client.newWorker(billing).start((message, transaction) -> {});

    assertThat(first.getName()).isEqualTo("process " + dispatch);
    assertThat(awaitSpans(2))
        .map(SpanData::getParentSpanId)
        .containsExactly(request.getSpanContext().getSpanId(), first.getSpanId());
  }

  private String createQueue() {
    String name = UUID.randomUUID().toString();
    QueueOptions options = QueueOptions.DEFAULT.withRetryBackoff(Duration.ZERO);
    return client.getAdminClient().createQueue(name, options).join().name();
  }

  private void sendMessage(String queue, String key) {
    try (Producer producer = client.openProducer()) {
      producer.send(queue, key, BODY).join();
    }
  }

  private static List<SpanData> awaitSpans(int count) {
    return await()
        .atMost(Duration.ofSeconds(60))
        .until(TELEMETRY::getSpans, spans -> spans.size() >= count);
  }

  private static String formatSpan(SpanData span) {
    return String.join(
        " ",
        span.getStatus().getStatusCode().name(),
        span.getAttributes().get(AttributeKey.stringKey("messaging.tiller.outcome")),
        span.getAttributes().get(AttributeKey.stringKey("error.type")));
  }
}
