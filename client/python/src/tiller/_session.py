"""Producer sessions: the identities and sequences that deduplicate retries."""

import json
from contextlib import suppress
from functools import partial
from threading import Event

from ._errors import TillerError
from ._retry import retry_request
from ._transport import Transport, format_path

CLOSE_TIMEOUT_S = 1.0


class Session:
    """One epoch of a producer ID. One thread uses it."""

    def __init__(self, transport: Transport, producer_id: str, epoch: int, sequence: int) -> None:
        self._transport = transport
        self.producer_id = producer_id
        self.epoch = epoch
        self.next_sequence = sequence

    def store_messages(
        self, queue: str, messages: list[str], timeout: float, cancelled: Event
    ) -> None:
        """Stores all the encoded `messages` or none. The first is for `queue`."""
        path = format_path("producers", self.producer_id, "send")
        body = (
            f'{{"epoch":{self.epoch},"first_sequence":{self.next_sequence},'
            f'"messages":[{",".join(messages)}]}}'
        )
        retry_request(partial(self._transport.send_request, "POST", path, body), timeout, cancelled)
        self.next_sequence += len(messages)


class AnonymousSession:
    """Opens a session on demand, and replaces one that expired or has an unknown outcome."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._session: Session | None = None
        self._abandoned = False

    def store_messages(
        self, queue: str, messages: list[str], timeout: float, cancelled: Event
    ) -> None:
        """Stores all the encoded `messages` or none. The first is for `queue`."""
        if self._session and self._abandoned:
            # Otherwise its unanswered messages could be stored after these.
            attempt = partial(self._transport.send_request, "POST", _get_close_path(self._session))
            retry_request(attempt, timeout, cancelled, has_effect=False)
            self._session, self._abandoned = None, False
        is_new = self._session is None
        self._session = self._session or self._open_session(queue, timeout, cancelled)
        try:
            self._session.store_messages(queue, messages, timeout, cancelled)
        except TillerError as error:
            self._abandoned = error.code == "OUTCOME_UNKNOWN"
            if error.code != "SESSION_EXPIRED" or is_new:
                raise
            self._session = None
            self.store_messages(queue, messages, timeout, cancelled)

    def close(self) -> None:
        if self._session:
            with suppress(TillerError):  # The brokers delete an idle session by themselves.
                path = _get_close_path(self._session)
                self._transport.send_request("POST", path, timeout=CLOSE_TIMEOUT_S)

    def _open_session(self, queue: str, timeout: float, cancelled: Event) -> Session:
        body = json.dumps({"queue": queue})
        attempt = partial(self._transport.send_request, "POST", format_path("producers"), body)
        reply = retry_request(attempt, timeout, cancelled, has_effect=False)
        return Session(self._transport, reply["id"], reply["epoch"], reply["next_sequence"])


def _get_close_path(session: Session) -> str:
    return format_path("producers", session.producer_id, "close")
