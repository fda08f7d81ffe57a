"""Workers: the receive loop and its concurrency limit."""

import json
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from itertools import groupby
from queue import Empty, SimpleQueue

from ._closeable import Closeable
from ._commits import CommitBatcher
from ._errors import TillerError
from ._messages import JsonObject
from ._renewer import LeaseRenewer
from ._retry import retry_request
from ._run import Run, RunOptions
from ._threads import ThreadPool, start_thread
from ._transport import REQUEST_TIMEOUT_S, Transport, format_path

# A close waits for the last receive, since interrupting it could lose the leases in its reply.
RECEIVE_WAIT_MS = 1000
MAX_RECEIVE_COUNT = 10_000
ERROR_DELAY_S = 1.0
# Handlers that end within this time share the next receive.
LINGER_S = 0.005
MAX_ISOLATION_PAUSE_S = 5.0
# Runs that may await their commits without occupying handler slots.
MAX_PENDING_COMMITS = 128
COST_SMOOTHING_FACTOR = 0.2


class Worker(Closeable):
    """Calls a handler for the messages of one queue until it is closed."""

    def __init__(
        self,
        transport: Transport,
        options: RunOptions,
        concurrency: int,
        max_run_length: int,
        lease_ms: int | None,
        on_closed: Callable[[Closeable], None],
    ) -> None:
        self._receive_path = format_path("queues", options.queue, "receive")
        self._transport = transport
        self._options = options
        self._concurrency = concurrency
        self._max_run_length = max_run_length
        self._lease_ms = lease_ms
        self._on_closed = on_closed
        self._batcher = CommitBatcher(transport)
        self._renewer = LeaseRenewer(transport)
        self._pool = ThreadPool("handler", concurrency + MAX_PENDING_COMMITS)
        # Other threads change the counts and the cost only through events for the receiver thread.
        self._events: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._handling_count = 0
        self._run_count = 0
        self._message_cost = 1.0
        self._stopping = threading.Event()
        self._aborted = threading.Event()
        self._thread = start_thread("receiver", self._receive_until_stopped)

    def stop(self) -> None:
        """Starts to close without waiting. A handler or listener must use it instead of `close`."""
        self._stopping.set()

    def _receive_until_stopped(self) -> None:
        while slot_count := self._wait_for_slots():
            try:
                deliveries = self._receive_deliveries(slot_count)
            except TillerError as error:
                if not self._stopping.is_set():
                    self._options.report_error(error, None)
                self._stopping.wait(ERROR_DELAY_S)
                continue
            runs = self._create_runs(deliveries)
            if runs and deliveries[0].get("isolated"):
                # A crash during this last attempt must be the fault of its own message.
                self._wait_until(lambda: self._run_count == 0, MAX_ISOLATION_PAUSE_S)
                self._start_runs(runs)
                self._wait_until(lambda: self._run_count == 0, MAX_ISOLATION_PAUSE_S)
            else:
                self._start_runs(runs)
        self._wait_until(lambda: self._run_count == 0)
        self._renewer.close()
        self._batcher.close()
        self._pool.close()
        self._on_closed(self)

    def _wait_for_slots(self) -> int:
        """Returns how many runs may start, or 0 once the worker is stopping."""
        self._wait_until(lambda: self._count_free_slots() > 0)
        self._wait_until(lambda: self._count_free_slots() == self._concurrency, LINGER_S)
        return 0 if self._stopping.is_set() else self._count_free_slots()

    def _count_free_slots(self) -> int:
        return self._concurrency - max(self._handling_count, self._run_count - MAX_PENDING_COMMITS)

    def _wait_until(self, predicate: Callable[[], bool], timeout: float | None = None) -> None:
        deadline = None if timeout is None else time.monotonic() + timeout
        with suppress(Empty):
            while not self._events.empty() or not predicate():
                self._events.get(timeout=deadline and max(0, deadline - time.monotonic()))()

    def _receive_deliveries(self, slot_count: int) -> list[JsonObject]:
        max_run_length = min(self._max_run_length, MAX_RECEIVE_COUNT // slot_count)
        run_length = max(1, round(1 / max(self._message_cost, 1 / max_run_length)))
        body = {
            "max_messages": slot_count * run_length,
            "max_messages_per_key": run_length,
            "wait_ms": RECEIVE_WAIT_MS,
            "lease_ms": self._lease_ms,
        }
        attempt = partial(
            self._transport.send_request, "POST", self._receive_path, json.dumps(body)
        )
        reply = retry_request(attempt, REQUEST_TIMEOUT_S, self._stopping, has_effect=False)
        return list(reply["deliveries"])

    def _create_runs(self, deliveries: list[JsonObject]) -> list[Run]:
        runs = []
        # Each message without a key is a run of its own.
        for _, group in groupby(deliveries, lambda delivery: delivery["key"] or object()):
            members = list(group)
            lease = self._renewer.add_lease(members[0]["lease"], members[0]["lease_ms"])
            runs.append(
                Run(members, lease, self._options, self._transport, self._batcher, self._aborted)
            )
        return runs

    def _start_runs(self, runs: list[Run]) -> None:
        self._handling_count += len(runs)
        self._run_count += len(runs)
        for run in runs:
            self._pool.submit_task(partial(self._execute_run, run))

    def _execute_run(self, run: Run) -> None:
        self._events.put(partial(self._on_handlers_ended, run.call_handlers(self._stopping)))
        # A thread per pending commit would spend most of its time contending for the GIL.
        if future := run.start_commit():
            future.add_done_callback(partial(self._on_commit_attempted, run))
        else:
            self._end_run(run)

    def _on_commit_attempted(self, run: Run, future: Future[None]) -> None:
        if future.exception():
            self._pool.submit_task(partial(self._end_run, run))
        else:
            self._end_run(run)

    def _end_run(self, run: Run) -> None:
        try:
            run.end_lease()
        finally:
            self._renewer.remove_lease(run.lease)
            self._events.put(self._on_run_ended)

    def _on_handlers_ended(self, cost: float | None) -> None:
        self._handling_count -= 1
        if cost is not None:
            self._message_cost += COST_SMOOTHING_FACTOR * (cost - self._message_cost)

    def _on_run_ended(self) -> None:
        self._run_count -= 1

    def _start_closing(self) -> None:
        self.stop()

    def _finish_closing(self, deadline: float) -> None:
        self._thread.join(deadline - time.monotonic())
        self._aborted.set()
        self._renewer.close()
