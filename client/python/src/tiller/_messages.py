"""Messages and their JSON form."""

import json
from binascii import a2b_base64, b2a_base64
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

JsonObject = dict[str, Any]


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


def decode_message(queue: str, delivery: JsonObject) -> Message:
    return Message(
        queue,
        delivery["key"],
        decode_content(delivery, "body") or b"",
        delivery["headers"],
        delivery["message_id"],
        delivery["fencing_token"],
        delivery["attempt"],
    )


def decode_content(parent: JsonObject, name: str) -> bytes | None:
    """Returns the bytes of the field `name` or its Base64 variant, or None if both are unset."""
    text: str | None = parent.get(name)
    if text is not None:
        return text.encode()
    encoded = parent.get(f"{name}_base64")
    return None if encoded is None else a2b_base64(encoded)


def encode_content(name: str, content: bytes | str) -> str:
    """Returns the JSON field `name`, or its Base64 variant."""
    if isinstance(content, str):
        return f'"{name}":{json.dumps(content)}'
    return f'"{name}_base64":"{b2a_base64(content, newline=False).decode()}"'


def encode_message(
    queue: str, key: str | None, body: bytes | str, headers: Mapping[str, str] | None, delay: float
) -> str:
    """Returns the JSON object of a send or an output."""
    fields = f'"queue":{json.dumps(queue)},"key":{json.dumps(key)}'
    if headers:
        fields += f',"headers":{json.dumps(dict(headers))}'
    if delay:
        fields += f',"delay_ms":{to_milliseconds(delay)}'
    return f'{{{fields},{encode_content("body", body)}}}'


def to_milliseconds(seconds: float) -> int:
    return round(seconds * 1000)
