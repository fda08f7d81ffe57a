"""Daemon threads. ThreadPoolExecutor's threads would let a stuck handler prevent the exit."""

import logging
import threading
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue

logger = logging.getLogger("tiller")


def start_thread(name: str, target: Callable[[], None]) -> threading.Thread:
    thread = threading.Thread(name=f"tiller-{name}", target=target, daemon=True)
    thread.start()
    return thread


class ThreadPool:
    """Runs tasks on up to `max_thread_count` threads, which start on demand.

    The threads take no lock: a lock that is handed to a thread without the GIL forms a convoy.
    """

    def __init__(self, name: str, max_thread_count: int) -> None:
        self._name = name
        self._max_thread_count = max_thread_count
        self._tasks: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._lock = threading.Lock()
        self._thread_count = 0
        self._idle_tokens: deque[None] = deque(maxlen=max_thread_count)

    def submit_task(self, task: Callable[[], None]) -> None:
        with self._lock:
            self._tasks.put(task)
            if self._idle_tokens:
                self._idle_tokens.pop()
            elif self._thread_count < self._max_thread_count:
                self._thread_count += 1
                start_thread(self._name, self._run_tasks)

    def close(self) -> None:
        """Ends the threads after the submitted tasks, without waiting."""
        self._tasks.put(None)

    def _run_tasks(self) -> None:
        while task := self._tasks.get():
            try:
                task()
            except BaseException:
                logger.exception("A task of the %s pool failed", self._name)
            del task  # An idle thread must not retain its last messages.
            self._idle_tokens.append(None)
        self._tasks.put(None)
