"""The batching of one worker's commits."""

import threading
from collections import deque
from queue import SimpleQueue
from typing import NamedTuple

from ._errors import CONTENT_REFUSAL_CODES, TillerError
from ._messages import JsonObject
from ._threads import ThreadPool
from ._transport import Transport, format_path

MAX_BATCH_COUNT = 1000
MAX_BATCH_BYTES = 2 << 20
MAX_BATCHES_IN_FLIGHT = 4
COMMITS_PATH = format_path("commits")


class PendingCommit(NamedTuple):
    encoded: str
    result: SimpleQueue[JsonObject]


class CommitBatcher:
    """Sends concurrent commits in shared requests. Thread-safe."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._pool = ThreadPool("commit", MAX_BATCHES_IN_FLIGHT)
        self._lock = threading.Lock()
        self._waiting: deque[PendingCommit] = deque()

    def send_commit(self, encoded: str) -> None:
        """Makes one attempt, and raises TillerError unless it succeeds."""
        commit = PendingCommit(encoded, SimpleQueue())
        with self._lock:
            self._waiting.append(commit)
            is_first = len(self._waiting) == 1
        if is_first:
            self._pool.submit_task(self._send_next_batch)
        result = commit.result.get()
        if "code" in result:
            raise TillerError(result["code"], result["detail"])

    def close(self) -> None:
        self._pool.close()

    def _send_next_batch(self) -> None:
        batch: list[PendingCommit] = []
        byte_count = 0
        with self._lock:
            while self._waiting and len(batch) < MAX_BATCH_COUNT and byte_count < MAX_BATCH_BYTES:
                batch.append(self._waiting.popleft())
                byte_count += len(batch[-1].encoded)
            if self._waiting:
                self._pool.submit_task(self._send_next_batch)
        for commit, result in zip(batch, self._fetch_results(batch)):
            commit.result.put(result)

    def _fetch_results(self, batch: list[PendingCommit]) -> list[JsonObject]:
        body = f'{{"commits":[{",".join(commit.encoded for commit in batch)}]}}'
        try:
            return list(self._transport.send_request("POST", COMMITS_PATH, body)["results"])
        except TillerError as error:
            if error.code in CONTENT_REFUSAL_CODES and (middle := len(batch) // 2):
                return self._fetch_results(batch[:middle]) + self._fetch_results(batch[middle:])
            return [{"code": error.code, "detail": error.detail}] * len(batch)
