package dev.tiller.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.tracing.OpenTelemetryInterceptor;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import io.opentelemetry.context.propagation.ContextPropagators;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.testing.junit5.OpenTelemetryExtension;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.time.Duration;
import java.util.ArrayList;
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
  void deadLetteringAfterTheLeaseHasEndedIsAnError() {
    String queue = createQueue();
    sendMessage(queue, "a");
    CompletableFuture<Throwable> reportedError = new CompletableFuture<>();
    client
        .newWorker(queue)
        .onError(reportedError::complete)
        .start(
            (message, transaction) -> {
              client.getAdminClient().getMessageAdmin().purgeQueue(queue, count -> {}).join();
              transaction.deadLetter("scripted");
            });

    assertThat(formatSpan(awaitSpans(1).get(0))).isEqualTo("ERROR commit_failed LEASE_EXPIRED");
    assertThat(reportedError.getNow(null)).hasMessageContaining("LEASE_EXPIRED");
  }

  @Test
  @SuppressWarnings("try") // The scope is only closed.
  void idempotentSendIsRepeatableAndTracedWithAnotherPropagator(EmbeddedBroker broker) {
    String queue = createQueue();
    OpenTelemetrySdk telemetry =
        OpenTelemetrySdk.builder()
            .setTracerProvider(
                ((OpenTelemetrySdk) TELEMETRY.getOpenTelemetry()).getSdkTracerProvider())
            .setPropagators(ContextPropagators.create(new SpanIdPropagator()))
            .build();
    client.close();
    client =
        TillerClient.builder(broker.getBootstrap())
            .interceptor(new OpenTelemetryInterceptor(telemetry))
            .build();
    List<String> spanIds = new ArrayList<>();
    for (boolean isRepeat : List.of(false, true)) {
      Span request = telemetry.getTracer("test").spanBuilder("request").startSpan();
      spanIds.add(request.getSpanContext().getSpanId());
      try (Scope scope = request.makeCurrent()) {
        assertThat(client.sendIdempotent(Message.of(queue, "a", BODY), "1").join().duplicate())
            .isEqualTo(isRepeat);
      }
    }
    client.newWorker(queue).start((message, transaction) -> {});

    assertThat(awaitSpans(1).get(0).getParentSpanId()).isEqualTo(spanIds.get(0));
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

  /** Like B3, it has a header of its own that differs between spans. */
  private static final class SpanIdPropagator implements TextMapPropagator {
    @Override
    public List<String> fields() {
      return List.of("span-id");
    }

    @Override
    public <C> void inject(Context context, C carrier, TextMapSetter<C> setter) {
      setter.set(carrier, "span-id", Span.fromContext(context).getSpanContext().getSpanId());
    }

    @Override
    public <C> Context extract(Context context, C carrier, TextMapGetter<C> getter) {
      return context;
    }
  }
}
