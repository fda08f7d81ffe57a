package dev.tiller.client.tracing;

import dev.tiller.client.AttemptOutcome;
import dev.tiller.client.AttemptScope;
import dev.tiller.client.Interceptor;
import dev.tiller.client.Message;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerException;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes one span for each attempt, from the start of its handler to its {@link AttemptOutcome}. The
 * span is a child of the one that sent the message, and the parent of its outputs' attempts. It has
 * the error status unless the attempt was committed or deferred. The application supplies {@code
 * io.opentelemetry:opentelemetry-api}. Thread-safe.
 *
 * <pre>{@code
 * TillerClient.builder("localhost:7400").interceptor(new OpenTelemetryInterceptor(openTelemetry))
 * }</pre>
 */
public final class OpenTelemetryInterceptor implements Interceptor {
  private static final TextMapGetter<Map<String, String>> HEADER_GETTER =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(Map<String, String> headers) {
          return headers.keySet();
        }

        @Override
        public @Nullable String get(@Nullable Map<String, String> headers, String name) {
          return headers == null ? null : headers.get(name);
        }
      };

  /** The headers in which the repeat of an idempotent send may differ. */
  private static final Set<String> W3C_HEADERS = Set.of("traceparent", "tracestate", "baggage");

  private static final TextMapPropagator W3C_PROPAGATOR = W3CTraceContextPropagator.getInstance();

  private final Tracer tracer;
  private final TextMapPropagator propagator;

  /** An asynchronous handler adds outputs on threads that do not have its attempt's context. */
  private final Map<ReceivedMessage, Context> contextsByInput =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** Creates an interceptor that uses the tracers and propagators of {@code openTelemetry}. */
  public OpenTelemetryInterceptor(OpenTelemetry openTelemetry) {
    tracer = openTelemetry.getTracer("dev.tiller.client");
    propagator = openTelemetry.getPropagators().getTextMapPropagator();
  }

  @Override
  public Message onSend(Message message) {
    return addContext(message, Context.current());
  }

  /** Adds the context in the W3C format only, whichever propagators are configured. */
  @Override
  public Message onIdempotentSend(Message message) {
    Map<String, String> headers = formatContext(propagator, Context.current());
    if (headers.isEmpty() || hasAnyHeader(message, headers)) {
      return message;
    }
    headers.keySet().retainAll(W3C_HEADERS);
    headers.putAll(formatContext(W3C_PROPAGATOR, Context.current()));
    return addHeaders(message, headers);
  }

  @Override
  public Message onOutput(ReceivedMessage input, Message output) {
    Context current = Context.current();
    Context attempt = contextsByInput.getOrDefault(input, current);
    return addContext(output, getTraceId(current).equals(getTraceId(attempt)) ? current : attempt);
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The worker closes the result.
  public AttemptScope onHandle(ReceivedMessage message) {
    Context w3cParent = W3C_PROPAGATOR.extract(Context.root(), message.headers(), HEADER_GETTER);
    Context parent = propagator.extract(w3cParent, message.headers(), HEADER_GETTER);
    Span span =
        tracer
            .spanBuilder("process " + message.queue())
            .setParent(parent)
            .setSpanKind(SpanKind.CONSUMER)
            .setAttribute("messaging.system", "tiller")
            .setAttribute("messaging.operation.name", "process")
            .setAttribute("messaging.operation.type", "process")
            .setAttribute("messaging.destination.name", message.queue())
            .setAttribute("messaging.message.id", message.messageId())
            .setAttribute("messaging.tiller.attempt", message.attempt())
            .startSpan();
    Context context = parent.with(span);
    contextsByInput.put(message, context);
    Scope scope = context.makeCurrent();
    return new AttemptScope() {
      @Override
      public void close() {
        scope.close();
      }

      @Override
      public void onOutcome(AttemptOutcome outcome, @Nullable Throwable error) {
        contextsByInput.remove(message);
        endSpan(span, outcome, error);
      }
    };
  }

  private static void endSpan(Span span, AttemptOutcome outcome, @Nullable Throwable error) {
    String outcomeName = outcome.name().toLowerCase(Locale.ROOT);
    span.setAttribute("messaging.tiller.outcome", outcomeName);
    if (outcome != AttemptOutcome.COMMITTED && outcome != AttemptOutcome.DEFERRED) {
      span.setStatus(StatusCode.ERROR, outcomeName);
      span.setAttribute("error.type", error == null ? outcomeName : getErrorType(error));
    }
    try {
      if (error != null) {
        span.recordException(error);
      }
    } finally {
      span.end();
    }
  }

  private static String getErrorType(Throwable error) {
    return error instanceof TillerException failure
        ? failure.getCode().name()
        : error.getClass().getName();
  }

  private static String getTraceId(Context context) {
    return Span.fromContext(context).getSpanContext().getTraceId();
  }

  private Message addContext(Message message, Context context) {
    return addHeaders(message, formatContext(propagator, context));
  }

  private static Map<String, String> formatContext(TextMapPropagator propagator, Context context) {
    Map<String, String> headers = new LinkedHashMap<>();
    propagator.inject(context, headers, (carrier, name, value) -> headers.put(name, value));
    return headers;
  }

  /** A message keeps a context that the application has given it. */
  private static Message addHeaders(Message message, Map<String, String> headers) {
    return headers.isEmpty() || hasAnyHeader(message, headers)
        ? message
        : message.withHeaders(headers);
  }

  private static boolean hasAnyHeader(Message message, Map<String, String> headers) {
    return !Collections.disjoint(headers.keySet(), message.headers().keySet());
  }
}
