"""Producer sessions: the identities and sequences that deduplicate retries."""

from contextlib import suppress
from functools import partial
from threading import Event

from ._errors import NotSentError, TillerError, get_refusal, mark_unconfirmed
from ._messages import JsonObject, encode_json
from ._retry import retry_request
from ._transport import Transport, format_path

CLOSE_TIMEOUT_S = 1.0


class Session:
    """One epoch of a producer ID. One thread uses it.

    A copy of a failed request may still arrive. So after a failure, the caller may only pass
    the same messages again, or some of the first ones.
    """

    def __init__(self, transport: Transport, producer_id: str, epoch: int, sequence: int) -> None:
        self._transport = transport
        self.producer_id = producer_id
        self.epoch = epoch
        self.next_sequence = sequence
        self._unknown_end_sequence = 0

    def store_messages(
        self, queue: str, messages: list[bytes], deadline: float, cancelled: Event
    ) -> None:
        """Stores all the encoded `messages` or none. The first is for `queue`."""
        path = format_path("producers", self.producer_id, "send")
        fields = (self.epoch, self.next_sequence, b",".join(messages))
        body = b'{"epoch":%d,"first_sequence":%d,"messages":[%b]}' % fields
        end_sequence = self.next_sequence + len(messages)
        try:
            attempt = partial(self._transport.send_batch, path, body, len(messages))
            retry_request(attempt, deadline, cancelled)
        except TillerError as error:
            if error.code == "OUTCOME_UNKNOWN":
                self._unknown_end_sequence = max(self._unknown_end_sequence, end_sequence)
            elif self.next_sequence < self._unknown_end_sequence:
                raise mark_unconfirmed(error, "an earlier request may have stored it") from None
            raise
        self.next_sequence = end_sequence


class AnonymousSession:
    """Opens a session on demand, and replaces it after a failed send."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._session: Session | None = None
        self._abandoned = False

    def store_messages(
        self, queue: str, messages: list[bytes], deadline: float, cancelled: Event
    ) -> None:
        """Stores all the encoded `messages` or none. The first is for `queue`."""
        if self._session and self._abandoned:
            # Unless it was fenced, its unanswered messages could be stored after these.
            self._call_api(_get_close_path(self._session), {}, deadline, cancelled)
            self._session, self._abandoned = None, False
        is_new = self._session is None
        self._session = session = self._session or self._open_session(queue, deadline, cancelled)
        try:
            session.store_messages(queue, messages, deadline, cancelled)
        except NotSentError:
            raise
        except TillerError as error:
            if get_refusal(error).code != "SESSION_EXPIRED":
                self._resolve_failed_send(session, error, deadline, cancelled)
                session.next_sequence += len(messages)
                return
            self._session = None
            if error.code != "SESSION_EXPIRED" or is_new:
                raise
            self.store_messages(queue, messages, deadline, cancelled)

    def close(self) -> None:
        if self._session:
            with suppress(TillerError):  # The brokers delete an idle session by themselves.
                path = _get_close_path(self._session)
                self._transport.send_request("POST", path, b"", CLOSE_TIMEOUT_S)

    def _resolve_failed_send(
        self, session: Session, error: TillerError, deadline: float, cancelled: Event
    ) -> None:
        """Returns if a copy of the send was stored. Otherwise fences `session` and raises."""
        body = {"unstored_sequence": session.next_sequence}
        try:
            self._call_api(_get_close_path(session), body, deadline, cancelled)
        except TillerError as close_error:
            if close_error.code == "CONFLICT":
                return
            self._abandoned = True
            is_final = close_error.code in ("UNAUTHENTICATED", "SESSION_EXPIRED")
            if is_final and error.code != "OUTCOME_UNKNOWN":
                raise error from None
            detail = f"the send failed with {get_refusal(error)}; its close with {close_error}"
            raise TillerError("OUTCOME_UNKNOWN", detail) from None
        self._abandoned = True
        refusal = get_refusal(error)
        code = "UNAVAILABLE" if refusal.code == "OUTCOME_UNKNOWN" else refusal.code
        raise TillerError(code, refusal.detail) from None

    def _open_session(self, queue: str, deadline: float, cancelled: Event) -> Session:
        reply = self._call_api(format_path("producers"), {"queue": queue}, deadline, cancelled)
        return Session(self._transport, reply["id"], reply["epoch"], reply["next_sequence"])

    def _call_api(
        self, path: str, body: JsonObject, deadline: float, cancelled: Event
    ) -> JsonObject:
        attempt = partial(self._transport.send_request, "POST", path, encode_json(body))
        return retry_request(attempt, deadline, cancelled, has_effect=False)


def _get_close_path(session: Session) -> str:
    return format_path("producers", session.producer_id, "close")
