"""The brokers' limits on a message. A broker refuses a whole batch for one that exceeds them."""

import re
from collections.abc import Mapping

from ._errors import TillerError
from ._messages import Destination, Topic, encode_text, to_milliseconds

QUEUE_NAME_FORMAT = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.:-]{0,199}")
MAX_BODY_BYTES = 1 << 20
MAX_KEY_BYTES = 1024
MAX_HEADER_COUNT = 64
MAX_HEADER_BYTES = 16 << 10
MAX_DELAY_MS = 366 * 86_400_000
MAX_TTL_MS = 3650 * 86_400_000


def check_limits(
    queue: Destination,
    key: str | None,
    body: bytes | str,
    headers: Mapping[str, str] | None,
    delay: float,
    ttl: float = 0,
) -> None:
    kind, name = ("topic", queue.name) if isinstance(queue, Topic) else ("queue", queue)
    if not QUEUE_NAME_FORMAT.fullmatch(str(name) if isinstance(name, int) else name):
        detail = f"{kind} is {name!r:.200} but must match {QUEUE_NAME_FORMAT.pattern}"
        raise TillerError("INVALID_REQUEST", detail)
    if key == "":
        raise TillerError("INVALID_REQUEST", "key must not be empty; use None for no key")
    if delay and not 0 <= to_milliseconds(delay) <= MAX_DELAY_MS:
        detail = f"delay is {delay} but must be from 0 to {MAX_DELAY_MS // 1000}"
        raise TillerError("INVALID_REQUEST", detail)
    if not 0 <= ttl <= MAX_TTL_MS / 1000:
        detail = f"ttl is {ttl} but must be from 0 to {MAX_TTL_MS // 1000}"
        raise TillerError("INVALID_REQUEST", detail)
    _check_size("body size in bytes", _count_bytes(body), MAX_BODY_BYTES)
    _check_size("key size in bytes", _count_bytes(key), MAX_KEY_BYTES)
    if headers:
        _check_size("header count", len(headers), MAX_HEADER_COUNT)
        byte_count = sum(_count_bytes(text) for header in headers.items() for text in header)
        _check_size("header size in bytes", byte_count, MAX_HEADER_BYTES)


def _count_bytes(content: object) -> int:
    """Returns 0 for a type that is neither text nor bytes, which is left to the broker."""
    if isinstance(content, str):
        return len(content if content.isascii() else encode_text(content))
    return len(content) if isinstance(content, (bytes, bytearray)) else 0


def _check_size(quantity: str, value: int, limit: int) -> None:
    if value > limit:
        raise TillerError("TOO_LARGE", f"{quantity} is {value} but the limit is {limit}")
