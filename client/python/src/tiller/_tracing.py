"""The propagation of W3C trace context in message headers."""

import re
from collections.abc import Callable, Mapping

TRACE_HEADERS = ("traceparent", "tracestate")
# Version, trace ID, parent ID and flags. Only versions after 00 may have more fields.
TRACE_PARENT_FORMAT = re.compile(
    r"(?!ff|00.{54})[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(-.*)?"
)

TraceContext = Callable[[], Mapping[str, str]]


def add_trace_context(
    headers: Mapping[str, str] | None, *contexts: Mapping[str, str]
) -> Mapping[str, str] | None:
    """Returns `headers` with the first well-formed context, unless they have their own."""
    if headers and "traceparent" in headers:
        return headers
    for context in contexts:
        if TRACE_PARENT_FORMAT.fullmatch(context.get("traceparent", "")):
            added = {name: context[name] for name in TRACE_HEADERS if name in context}
            return {**(headers or {}), **added}
    return headers
