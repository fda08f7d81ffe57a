package dev.tiller.client;

import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Carries W3C trace context in the headers {@code traceparent} and {@code tracestate}. A message
 * keeps a {@code traceparent} that it has. Otherwise it gets the calling thread's context, and an
 * output without either gets its input's. A malformed context is not passed on.
 *
 * <p>{@link dev.tiller.client.tracing.OpenTelemetryInterceptor} also makes spans.
 */
public class TraceContextInterceptor implements Interceptor {
  private static final String TRACE_PARENT = "traceparent";
  private static final String TRACE_STATE = "tracestate";

  /** Version, trace ID, parent ID and flags. Only versions after 00 may have more fields. */
  private static final Pattern TRACE_PARENT_FORMAT =
      Pattern.compile(
          "(?!ff|00.{54})[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(-.*)?");

  private final Supplier<Map<String, String>> currentContext;

  /** Creates an interceptor that only copies the context from inputs to outputs. */
  public TraceContextInterceptor() {
    this(Map::of);
  }

  /**
   * Creates an interceptor that gets the calling thread's trace headers from {@code
   * currentContext}.
   */
  public TraceContextInterceptor(Supplier<Map<String, String>> currentContext) {
    this.currentContext = currentContext;
  }

  @Override
  public Message onSend(Message message) {
    return addContext(message, currentContext.get());
  }

  @Override
  public Message onOutput(ReceivedMessage input, Message output) {
    return addContext(onSend(output), input.headers());
  }

  private static Message addContext(Message message, Map<String, String> context) {
    String parent = context.get(TRACE_PARENT);
    if (parent == null
        || message.headers().containsKey(TRACE_PARENT)
        || !TRACE_PARENT_FORMAT.matcher(parent).matches()) {
      return message;
    }
    Message traced = message.withHeader(TRACE_PARENT, parent);
    String state = context.get(TRACE_STATE);
    return state == null ? traced : traced.withHeader(TRACE_STATE, state);
  }
}
