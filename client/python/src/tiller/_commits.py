"""The batching of one worker's commits."""

import threading
from concurrent.futures import Future
from functools import partial
from queue import SimpleQueue
from typing import NamedTuple

from ._errors import CONTENT_REFUSAL_CODES, TillerError
from ._messages import JsonObject
from ._threads import ThreadPool, start_thread
from ._transport import Transport, format_path

MAX_BATCH_COUNT = 1000
MAX_BATCH_BYTES = 2 << 20
MAX_BATCHES_IN_FLIGHT = 4
# How long a batch that is not full waits for the batches in flight.
LINGER_S = 0.01
COMMITS_PATH = format_path("commits")


class PendingCommit(NamedTuple):
    encoded: str
    future: Future[None]


class CommitBatcher:
    """Sends concurrent commits in shared requests. Thread-safe."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._pool = ThreadPool("commit", MAX_BATCHES_IN_FLIGHT)
        self._waiting: SimpleQueue[PendingCommit | None] = SimpleQueue()
        self._condition = threading.Condition()
        self._in_flight_count = 0
        start_thread("commit-batcher", self._start_batches)

    def submit_commit(self, encoded: str) -> Future[None]:
        """Starts one attempt, whose future fails with TillerError unless it succeeds."""
        commit = PendingCommit(encoded, Future())
        self._waiting.put(commit)
        return commit.future

    def close(self) -> None:
        """Ends the threads. No commit may be pending."""
        self._waiting.put(None)

    def _start_batches(self) -> None:
        while first := self._waiting.get():
            batch = [first]
            is_full = self._fill_batch(batch)
            with self._condition:
                self._condition.wait_for(lambda: is_full or self._in_flight_count == 0, LINGER_S)
                self._condition.wait_for(lambda: self._in_flight_count < MAX_BATCHES_IN_FLIGHT)
                self._in_flight_count += 1
            self._fill_batch(batch)
            self._pool.submit_task(partial(self._send_batch, batch))
        self._pool.close()

    def _fill_batch(self, batch: list[PendingCommit]) -> bool:
        """Adds waiting commits to `batch`, and returns whether it is full."""
        byte_count = sum(len(commit.encoded) for commit in batch)
        while len(batch) < MAX_BATCH_COUNT and byte_count < MAX_BATCH_BYTES:
            if self._waiting.empty() or not (commit := self._waiting.get()):
                return False
            batch.append(commit)
            byte_count += len(commit.encoded)
        return True

    def _send_batch(self, batch: list[PendingCommit]) -> None:
        for commit, result in zip(batch, self._fetch_results(batch)):
            if "code" in result:
                commit.future.set_exception(TillerError(result["code"], result["detail"]))
            else:
                commit.future.set_result(None)
        with self._condition:
            self._in_flight_count -= 1
            self._condition.notify()

    def _fetch_results(self, batch: list[PendingCommit]) -> list[JsonObject]:
        body = f'{{"commits":[{",".join(commit.encoded for commit in batch)}]}}'
        try:
            return list(self._transport.send_request("POST", COMMITS_PATH, body)["results"])
        except TillerError as error:
            if error.code in CONTENT_REFUSAL_CODES and (middle := len(batch) // 2):
                return self._fetch_results(batch[:middle]) + self._fetch_results(batch[middle:])
            return [{"code": error.code, "detail": error.detail}] * len(batch)
