import { checkHeaders, type SendOptions } from "./messages.js";

/** Version, trace ID, parent ID and flags. Only versions after 00 may have more fields. */
const TRACE_PARENT_FORMAT =
  /^(?!ff|00.{54})[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(-.*)?$/;

/** A W3C trace context. */
export interface TraceHeaders {
  readonly traceparent?: string;
  readonly tracestate?: string;
}

/** Returns `options` with the first well-formed context, unless its headers have their own. */
export function addTraceContext(
  options: SendOptions = {},
  ...contexts: TraceHeaders[]
): SendOptions {
  const { traceparent, tracestate } =
    contexts.find((context) => TRACE_PARENT_FORMAT.test(context.traceparent ?? "")) ?? {};
  if (!traceparent || options.headers?.traceparent !== undefined) {
    return options;
  }
  checkHeaders(options.headers ?? {});
  const headers = { ...options.headers, traceparent, ...(tracestate && { tracestate }) };
  return { ...options, headers };
}
