"""The batching of one worker's commits."""

import copy
import threading
from concurrent.futures import Future
from functools import partial
from queue import SimpleQueue
from typing import NamedTuple

from ._errors import CONTENT_REFUSAL_CODES, TillerError, format_error, get_refusal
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
    encoded: bytes
    future: Future[None]


class CommitBatcher:
    """Sends concurrent commits in shared requests. Thread-safe."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._pool = ThreadPool("commit", MAX_BATCHES_IN_FLIGHT)
        self._waiting: SimpleQueue[PendingCommit | None] = SimpleQueue()
        self._condition = threading.Condition()
        self._in_flight_count = 0
        try:
            start_thread("commit-batcher", self._start_batches)
        except BaseException:
            self._pool.close()
            raise

    def submit_commit(self, encoded: bytes) -> Future[None]:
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
            if isinstance(result, TillerError):
                commit.future.set_exception(result)
            else:
                commit.future.set_result(None)
        with self._condition:
            self._in_flight_count -= 1
            self._condition.notify()

    def _fetch_results(self, batch: list[PendingCommit]) -> list[JsonObject | TillerError]:
        try:
            body = b'{"commits":[%b]}' % b",".join(commit.encoded for commit in batch)
            return self._transport.send_batch(COMMITS_PATH, body, len(batch))
        except TillerError as error:
            # A lease commits once, so the halves are safe even if the batch took effect.
            if get_refusal(error).code in CONTENT_REFUSAL_CODES and (middle := len(batch) // 2):
                return self._fetch_results(batch[:middle]) + self._fetch_results(batch[middle:])
            return [copy.copy(error) for _ in batch]
        except Exception as error:
            return [TillerError("OUTCOME_UNKNOWN", format_error(error)) for _ in batch]
