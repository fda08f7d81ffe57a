"""Messages and their JSON form."""

import json
from binascii import a2b_base64, b2a_base64
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from ._errors import TillerError

JsonObject = dict[str, Any]

# Escapes would triple the size of non-ASCII text, and put a legal commit above the request limit.
_format_json = json.JSONEncoder(ensure_ascii=False).encode


@dataclass(frozen=True, slots=True)
class Topic:
    """Replaces the queue of a send or an output. Each matching subscription gets one copy."""

    name: str


Destination = str | Topic


@dataclass(slots=True)
class Message:
    """One delivery of a message."""

    queue: str
    key: str | None
    body: bytes
    headers: Mapping[str, str]
    message_id: str
    """The same in every delivery: an idempotency key for outside systems."""
    fencing_token: int
    """Increases with each delivery of the key, to fence outside writes."""
    attempt: int
    """The number of this attempt, from 1."""
    stored_at: datetime | None = None
    """When the message joined its key's order. Brokers before release 0.4.0 do not report it."""
    timer_name: str | None = None
    """The name of the timer that this message is, if it is one."""


def decode_message(queue: str, delivery: JsonObject) -> Message:
    stored_at = delivery.get("stored_at")
    return Message(
        queue,
        delivery["key"],
        decode_content(delivery, "body") or b"",
        delivery["headers"],
        delivery["message_id"],
        delivery["fencing_token"],
        delivery["attempt"],
        datetime.fromisoformat(stored_at.replace("Z", "+00:00")) if stored_at else None,
        delivery.get("timer_name"),
    )


def decode_content(parent: JsonObject, name: str) -> bytes | None:
    """Returns the bytes of the field `name` or its Base64 variant, or None if both are unset."""
    text: str | None = parent.get(name)
    if text is not None:
        return text.encode()
    encoded = parent.get(f"{name}_base64")
    return None if encoded is None else a2b_base64(encoded)


def encode_json(value: object) -> bytes:
    return json.dumps(value).encode()


def encode_content(name: str, content: bytes | str) -> bytes:
    """Returns the JSON field `name`, or its Base64 variant, which is shorter than many escapes."""
    if isinstance(content, str):
        text = _format_json(content)
        if len(text) <= len(content) * 4 // 3 + 2:
            return encode_text(f'"{name}":{text}')
        content = encode_text(content)
    return b'"%b_base64":"%b"' % (name.encode(), b2a_base64(content, newline=False))


def encode_message(
    queue: Destination,
    key: str | None,
    body: bytes | str,
    headers: Mapping[str, str] | None,
    delay: float,
    ttl: float = 0,
) -> bytes:
    """Returns the JSON object of a send or an output."""
    kind, name = ("topic", queue.name) if isinstance(queue, Topic) else ("queue", queue)
    fields = f'"{kind}":{_format_json(name)},"key":{_format_json(key)}'
    if headers:
        fields += f',"headers":{_format_json(dict(headers))}'
    if delay:
        fields += f',"delay_ms":{to_milliseconds(delay)}'
    if ttl:
        # Rounding down to 0 would remove the limit.
        fields += f',"ttl_ms":{to_milliseconds(ttl) or 1}'
    return b"{%b,%b}" % (encode_text(fields), encode_content("body", body))


def encode_timer(name: str, delay: float, body: bytes | str) -> bytes:
    """Returns an element of a commit's `set_timers`."""
    fields = f'"name":{_format_json(name)},"delay_ms":{to_milliseconds(delay)}'
    return b"{%b,%b}" % (encode_text(fields), encode_content("body", body))


def encode_text(text: str) -> bytes:
    try:
        return text.encode()
    except UnicodeEncodeError:
        detail = "the message has an unpaired surrogate, which is not Unicode text"
        raise TillerError("INVALID_REQUEST", detail) from None


def to_milliseconds(seconds: float) -> int:
    return round(seconds * 1000)
