"""Producer sessions: the identities and sequences that deduplicate retries."""

import time
from contextlib import suppress
from functools import partial
from threading import Event

from ._errors import IdleSessionError, NotSentError, TillerError, get_refusal
from ._messages import Destination, Topic, JsonObject, encode_json
from ._retry import retry_request
from ._transport import Transport, format_path

CLOSE_TIMEOUT_S = 1.0
# Allows for a shard's clock that advances in steps, or faster than this one.
CLOCK_MARGIN_FACTOR = 2


class Session:
    """One epoch of a producer ID. One thread uses it.

    A copy of a failed request may still arrive. So after a failure, the caller may only pass
    the same messages again, or some of the first ones.
    """

    def __init__(self, transport: Transport, producer_id: str, epoch: int, sequence: int) -> None:
        self.transport = transport
        self.producer_id = producer_id
        self.epoch = epoch
        self.next_sequence = sequence
        # A copy of a failed request may store the sequences below this one.
        self._unknown_end_sequence = 0
        self._send_start_time = 0.0

    def store_messages(
        self, queue: Destination, messages: list[bytes], deadline: float, cancelled: Event
    ) -> None:
        """Stores all the encoded `messages` or none. The first is for `queue`.

        An error describes one copy of the request, so pass it to `resolve_failed_send`.
        """
        path = format_path("producers", self.producer_id, "send")
        fields = (self.epoch, self.next_sequence, b",".join(messages))
        body = b'{"epoch":%d,"first_sequence":%d,"messages":[%b]}' % fields
        end_sequence = self.next_sequence + len(messages)
        self._send_start_time = time.monotonic()
        try:
            attempt = partial(self.transport.send_batch, path, body, len(messages))
            retry_request(attempt, deadline, cancelled)
        except TillerError as error:
            if not isinstance(error, NotSentError):
                self._unknown_end_sequence = max(self._unknown_end_sequence, end_sequence)
            raise
        self.next_sequence = end_sequence

    def resolve_failed_send(
        self, error: TillerError, deadline: float, cancelled: Event, *, is_named: bool
    ) -> TillerError | None:
        """Returns None if the failed send's sequence is stored.

        Otherwise fences the session, and returns the error that is true of all the send's copies.
        """
        if self.next_sequence >= self._unknown_end_sequence:
            return error
        refusal = get_refusal(error)
        body = {"unstored_sequence": self.next_sequence}
        if is_named:
            body["epoch"] = self.epoch
        try:
            _call_api(self.transport, _get_close_path(self), body, deadline, cancelled)
        except TillerError as close_error:
            if close_error.code == "CONFLICT":
                return None
            if error.code == "OUTCOME_UNKNOWN" or not self.was_idle_during_send(close_error):
                detail = f"the send failed with {refusal}; its close with {close_error}"
                return TillerError("OUTCOME_UNKNOWN", detail)
        code = "UNAVAILABLE" if refusal.code == "OUTCOME_UNKNOWN" else refusal.code
        return TillerError(code, refusal.detail)

    def was_idle_during_send(self, error: TillerError) -> bool:
        """Returns whether `error` proves that the session stored no copy of the last send."""
        elapsed_s = time.monotonic() - self._send_start_time
        return (
            isinstance(error, IdleSessionError)
            and elapsed_s * CLOCK_MARGIN_FACTOR < error.min_idle_s
        )


class AnonymousSession:
    """Opens a session on demand, and replaces it after a failed send."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._session: Session | None = None
        self._abandoned = False

    def store_messages(
        self, queue: Destination, messages: list[bytes], deadline: float, cancelled: Event
    ) -> None:
        """Stores all the encoded `messages` or none. The first is for `queue`."""
        if self._session and self._abandoned:
            # Unless it was fenced, its unanswered messages could be stored after these.
            _call_api(self._transport, _get_close_path(self._session), {}, deadline, cancelled)
            self._session, self._abandoned = None, False
        is_new = self._session is None
        self._session = session = self._session or self._open_session(queue, deadline, cancelled)
        try:
            session.store_messages(queue, messages, deadline, cancelled)
        except NotSentError:
            raise
        except TillerError as error:
            if get_refusal(error).code != "SESSION_EXPIRED":
                failure = session.resolve_failed_send(error, deadline, cancelled, is_named=False)
                if failure:
                    self._abandoned = True
                    raise failure from None
                session.next_sequence += len(messages)
                return
            self._session = None
            if not session.was_idle_during_send(error):
                detail = f"a copy of the send may have been stored before {get_refusal(error)}"
                raise TillerError("OUTCOME_UNKNOWN", detail) from None
            if is_new:
                raise
            self.store_messages(queue, messages, deadline, cancelled)

    def close(self) -> None:
        if self._session:
            with suppress(TillerError):  # The brokers delete an idle session by themselves.
                path = _get_close_path(self._session)
                self._transport.send_request("POST", path, b"", CLOSE_TIMEOUT_S)

    def _open_session(self, queue: Destination, deadline: float, cancelled: Event) -> Session:
        path = format_path("producers")
        hint = {} if isinstance(queue, Topic) else {"queue": queue}
        reply = _call_api(self._transport, path, hint, deadline, cancelled)
        return Session(self._transport, reply["id"], reply["epoch"], reply["next_sequence"])


def _call_api(
    transport: Transport, path: str, body: JsonObject, deadline: float, cancelled: Event
) -> JsonObject:
    attempt = partial(transport.send_request, "POST", path, encode_json(body))
    return retry_request(attempt, deadline, cancelled, has_effect=False)


def _get_close_path(session: Session) -> str:
    return format_path("producers", session.producer_id, "close")
