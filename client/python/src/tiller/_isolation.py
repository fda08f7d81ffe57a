"""Makes a crash during a last attempt the fault of that attempt's own message."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

POLL_INTERVAL_S = 0.005


class HandlerIsolation:
    """Keeps the runs of all workers of a client apart from an isolated attempt. Thread-safe.

    Other runs take no lock, since one that is handed to a thread without the GIL forms a convoy.
    """

    def __init__(self) -> None:
        self._runs: set[object] = set()
        self._isolation_lock = threading.Lock()

    def add_run(self, run: object) -> None:
        """Waits until no attempt is isolated."""
        self._runs.add(run)
        if self._isolation_lock.locked():
            self._runs.discard(run)
            with self._isolation_lock:
                self._runs.add(run)

    def remove_run(self, run: object) -> None:
        self._runs.discard(run)

    @contextmanager
    def isolate_attempt(self, timeout: float) -> Iterator[None]:
        """Waits up to `timeout` for the other runs, and lets none start until the block ends."""
        with self._isolation_lock:
            deadline = time.monotonic() + timeout
            while self._runs and time.monotonic() < deadline:
                time.sleep(POLL_INTERVAL_S)
            yield
