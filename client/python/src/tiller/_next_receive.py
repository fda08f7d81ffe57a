"""A receive that shares the request of the preceding run's commit."""

import time
from collections.abc import Callable
from concurrent.futures import Future
from http.client import HTTPConnection
from typing import NamedTuple

from ._commits import COMMITS_PATH, CommitBatcher
from ._errors import TillerError
from ._messages import JsonObject, encode_json
from ._transport import Transport, wait_until_readable

DELAYED_REPLY_S = 1.0


class Received(NamedTuple):
    deliveries: list[JsonObject]
    request_time: float
    """A time before their leases started."""


NO_DELIVERIES = Received([], 0)


class NextReceive:
    """Owned by the receiver thread, which gives up that role if the reply is slow."""

    def __init__(
        self,
        transport: Transport,
        batcher: CommitBatcher,
        body: JsonObject,
        replace_receiver: Callable[[], bool],
        release_deliveries: Callable[[Received], None],
    ) -> None:
        self.received = NO_DELIVERIES
        self.is_receiver_replaced = False
        self._transport = transport
        self._batcher = batcher
        self._body = body
        self._replace_receiver = replace_receiver
        self._release_deliveries = release_deliveries

    def send_commit(self, encoded: bytes) -> Future[None]:
        """Makes the first attempt of a commit, as `CommitBatcher.submit_commit` does."""
        body = b'{"commits":[%b],"receive":%b}' % (encoded, encode_json(self._body))
        commit: Future[None] = Future()
        request_time = time.monotonic()
        try:
            reply = self._transport.send_batch_request(COMMITS_PATH, body, 1, on_sent=self._on_sent)
        except TillerError as error:
            # A broker reports an invalid commit in its result, so this concerns the receive.
            if error.code == "INVALID_REQUEST":
                return self._batcher.submit_commit(encoded)
            commit.set_exception(error)
            return commit
        received = Received(reply.get("deliveries", []), request_time)
        if isinstance(result := reply["results"][0], TillerError):
            commit.set_exception(result)
        else:
            commit.set_result(None)
        if self.is_receiver_replaced:
            self._release_deliveries(received)
        else:
            self.received = received
        return commit

    def _on_sent(self, connection: HTTPConnection) -> None:
        if not wait_until_readable(connection, DELAYED_REPLY_S):
            self.is_receiver_replaced = self._replace_receiver()
