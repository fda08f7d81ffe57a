"""Sends that need no producer."""

import time
from dataclasses import dataclass

from ._errors import NotSentError, TillerError, mark_unconfirmed
from ._messages import JsonObject, encode_json, encode_text, to_milliseconds
from ._transport import Transport

RETRY_AGE_HEADER = "Tiller-Retry-Age-Ms"

# Every copy of a request gets these: they follow from its content, its token or a stored message.
FINAL_REFUSAL_CODES = {
    "CONFLICT",
    "IDEMPOTENCY_KEY_EXPIRED",
    "INVALID_REQUEST",
    "PERMISSION_DENIED",
}


@dataclass(frozen=True, slots=True)
class IdempotentReceipt:
    """Confirms that the message of an idempotent send is saved."""

    message_id: str
    """The ID that its deliveries have."""
    duplicate: bool
    """An earlier attempt or call had stored the message. It is still stored only once."""


@dataclass(slots=True)
class IdempotentRequest:
    """Dates its first unanswered attempt, which a queue that was deleted since may have stored."""

    transport: Transport
    path: str
    body: bytes
    unanswered_start_time: float | None = None

    def make_attempt(self, timeout: float) -> JsonObject:
        start_time = time.monotonic()
        headers = {}
        if self.unanswered_start_time is not None:
            headers[RETRY_AGE_HEADER] = str(int(1000 * (start_time - self.unanswered_start_time)))
        try:
            return self.transport.send_request(
                "POST", self.path, self.body, timeout, extra_headers=headers
            )
        except TillerError as error:
            if error.code == "OUTCOME_UNKNOWN" and self.unanswered_start_time is None:
                self.unanswered_start_time = start_time
            raise


def add_idempotency(message: bytes, idempotency_key: str, created_at: float | None) -> bytes:
    """Adds the fields of an idempotent send to the JSON object `message`."""
    if not isinstance(idempotency_key, str):
        raise TypeError(f"idempotency_key is {idempotency_key!r:.200} but must be a string")
    encode_text(idempotency_key)
    created_at_ms = to_milliseconds(time.time() if created_at is None else created_at)
    fields = encode_json({"idempotency_key": idempotency_key, "created_at_ms": created_at_ms})
    return fields[:-1] + b"," + message[1:]


def get_idempotent_outcome(error: TillerError) -> TillerError:
    """Returns the error that is true of all copies of a send, which has no session to fence."""
    if isinstance(error, NotSentError) or error.code in {"OUTCOME_UNKNOWN", *FINAL_REFUSAL_CODES}:
        return error
    return mark_unconfirmed(error, "a proxy's copy may be stored, and repeating the send is safe")
