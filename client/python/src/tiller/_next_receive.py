"""A receive that shares the request of the preceding run's commit."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import NamedTuple

from ._commits import COMMITS_PATH, CommitBatcher
from ._errors import TillerError
from ._messages import JsonObject, encode_json
from ._transport import Transport

# After this time the worker receives separately, and late deliveries are released.
REPLY_TIMEOUT_S = 1.0


class Received(NamedTuple):
    deliveries: list[JsonObject]
    request_time: float
    """A time before their leases started."""


class NextReceive:
    """Passes the deliveries from a run's thread to the receiver thread."""

    def __init__(
        self,
        transport: Transport,
        batcher: CommitBatcher,
        body: JsonObject,
        release_deliveries: Callable[[Received], None],
    ) -> None:
        self._transport = transport
        self._batcher = batcher
        self._body = encode_json(body | {"wait_ms": 0})
        self._release_deliveries = release_deliveries
        self._handlers_ended = threading.Event()
        self._reply: Future[Received] = Future()

    def send_commit(self, encoded: bytes) -> Future[None]:
        """Makes the first attempt of a commit, as `CommitBatcher.submit_commit` does."""
        self._handlers_ended.set()
        body = b'{"commits":[%b],"receive":%b}' % (encoded, self._body)
        commit: Future[None] = Future()
        request_time = time.monotonic()
        try:
            reply = self._transport.send_batch_request(COMMITS_PATH, body, 1)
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
        if self._reply.set_running_or_notify_cancel():
            self._reply.set_result(received)
        else:
            self._release_deliveries(received)
        return commit

    def close(self) -> None:
        """Tells the receiver thread that no further deliveries will come."""
        self._handlers_ended.set()
        if not self._reply.done() and self._reply.set_running_or_notify_cancel():
            self._reply.set_result(Received([], 0))

    def await_deliveries(self) -> Received:
        """Waits for the run's handlers, and then briefly for the reply."""
        self._handlers_ended.wait()
        wait([self._reply], REPLY_TIMEOUT_S)
        return Received([], 0) if self._reply.cancel() else self._reply.result()
