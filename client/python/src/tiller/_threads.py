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


def _log_start_failure(error: BaseException) -> None:
    logger.warning("A thread could not start, so tasks wait for the others: %s", error)


class ThreadPool:
    """Runs tasks on up to `max_thread_count` threads. All but the first start on demand.

    If one cannot start, the others run its task, and its start is repeated after each task.
    The threads take no lock: a lock that is handed to a thread without the GIL forms a convoy.
    """

    def __init__(
        self,
        name: str,
        max_thread_count: int,
        on_start_failed: Callable[[BaseException], None] = _log_start_failure,
    ) -> None:
        self._name = name
        self._max_thread_count = max_thread_count
        self._on_start_failed = on_start_failed
        self._tasks: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._lock = threading.Lock()
        self._thread_count = self._required_thread_count = 1
        self._has_start_failed = False
        self._idle_tokens: deque[None] = deque([None], maxlen=max_thread_count)
        start_thread(name, self._run_tasks)

    def submit_task(self, task: Callable[[], None]) -> None:
        with self._lock:
            self._tasks.put(task)
            if self._idle_tokens:
                self._idle_tokens.pop()
            elif self._required_thread_count < self._max_thread_count:
                self._required_thread_count += 1
        if self._thread_count < self._required_thread_count:
            self._start_required_threads()

    def close(self) -> None:
        """Ends the threads after the submitted tasks, without waiting."""
        self._tasks.put(None)

    def _start_required_threads(self) -> None:
        new_failure = None
        with self._lock:
            try:
                while self._thread_count < self._required_thread_count:
                    start_thread(self._name, self._run_tasks)
                    self._thread_count += 1
                self._has_start_failed = False
            except (RuntimeError, MemoryError) as error:
                new_failure = None if self._has_start_failed else error
                self._has_start_failed = True
        if new_failure:
            self._on_start_failed(new_failure)

    def _run_tasks(self) -> None:
        while task := self._tasks.get():
            try:
                task()
            except BaseException:
                logger.exception("A task of the %s pool failed", self._name)
            del task  # An idle thread must not retain its last messages.
            self._idle_tokens.append(None)
            if self._has_start_failed:
                self._start_required_threads()
        self._tasks.put(None)
