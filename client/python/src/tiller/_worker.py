"""Workers: the receive loop and its concurrency limit."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, closing, suppress
from functools import partial
from itertools import groupby
from queue import Empty, SimpleQueue

from ._backup_renewer import BackupRenewer
from ._closeable import Closeable
from ._commits import CommitBatcher
from ._contention import (
    compute_max_renewal_delay,
    compute_safe_handler_count,
    is_interpreter_contended,
)
from ._errors import TillerError
from ._event_loop import join_thread
from ._isolation import HandlerIsolation
from ._messages import JsonObject, encode_json
from ._next_receive import NO_DELIVERIES, NextReceive, Received
from ._renewer import LeaseRenewer
from ._retry import retry_request
from ._run import CommitSender, Run, RunOptions, RunServices
from ._threads import ThreadPool, start_thread
from ._transport import ATTEMPT_TIMEOUT_S, REQUEST_TIMEOUT_S, SentListener, Transport, format_path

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
CONTENTION_POLL_S = 0.05


class Worker(Closeable):
    """Calls a handler for the messages of one queue until it is closed.

    It runs only in the process that started it. In a forked child, `close` does nothing.
    """

    def __init__(
        self,
        transport: Transport,
        backup_renewer: BackupRenewer,
        isolation: HandlerIsolation,
        options: RunOptions,
        concurrency: int,
        max_run_length: int,
        lease_ms: int | None,
        on_closed: Callable[[Closeable], None],
    ) -> None:
        self._receive_path = format_path("queues", options.queue, "receive")
        self._transport = transport
        self._backup_renewer = backup_renewer
        self._isolation = isolation
        self._options = options
        self._concurrency = concurrency
        self._max_run_length = max_run_length
        self._lease_ms = lease_ms
        self._on_closed = on_closed
        # Other threads change the counts and the cost only through events for the receiver thread.
        self._events: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._handling_count = 0
        self._run_count = 0
        self._message_cost = 1.0
        self._lease_duration = 0.0
        self._stopping = threading.Event()
        self._aborted = threading.Event()
        # If a thread cannot start, the caller gets the error and the other threads end.
        with ExitStack() as stack:
            self._renewer = stack.enter_context(closing(LeaseRenewer(transport)))
            backup_renewer.renewers.add(self._renewer)
            stack.callback(backup_renewer.renewers.discard, self._renewer)
            batcher = stack.enter_context(closing(CommitBatcher(transport)))
            retry_batcher = stack.enter_context(closing(CommitBatcher(transport)))
            self._services = RunServices(
                transport, self._renewer, batcher, retry_batcher, self._aborted
            )
            thread_count = concurrency + MAX_PENDING_COMMITS
            pool = ThreadPool(
                "handler", thread_count, lambda error: options.report_error(error, None)
            )
            self._pool = stack.enter_context(closing(pool))
            self._thread = start_thread("receiver", self._receive_until_stopped)
            self._close_services = stack.pop_all().close

    def stop(self) -> None:
        """Starts to close without waiting. A handler or listener must use it instead of `close`."""
        if not self._transport.is_inherited():
            self._stopping.set()

    def _receive_until_stopped(self) -> None:
        while slot_count := self._wait_for_slots():
            try:
                received: Received | None = self._receive_deliveries(slot_count)
                while received and received.deliveries:
                    received = self._process_deliveries(received)
                if not received:
                    return
            except BaseException as error:
                if not self._stopping.is_set():
                    self._options.report_error(error, None)
                self._stopping.wait(ERROR_DELAY_S)
        self._wait_until(lambda: self._run_count == 0)
        self._close_services()
        self._on_closed(self)

    def _process_deliveries(self, received: Received) -> Received | None:
        """Returns the deliveries of a commit's request, or None if this receiver was replaced."""
        first = received.deliveries[0]
        if first.get("isolated"):
            # A crash during this last attempt must be the fault of its own message. Its lease is
            # not renewed during the first pause, so a crash then counts no attempt.
            timeout = min(MAX_ISOLATION_PAUSE_S, first["lease_ms"] / 1000 / 2)
            with self._isolation.isolate_attempt(timeout):
                for run in self._create_runs(received):
                    self._submit_run(run)
                self._wait_until(lambda: self._run_count == 0, MAX_ISOLATION_PAUSE_S)
            return NO_DELIVERIES
        runs = list(self._create_runs(received))
        self._lease_duration = first["lease_ms"] / 1000
        # The cost of earlier handlers says nothing about these.
        self._backup_renewer.publish_leases()
        if self._concurrency > 1 or len(runs) > 1:
            # With more handlers, commits share requests, and overlap the receives.
            self._start_runs(runs)
            return NO_DELIVERIES
        return self._execute_only_run(runs[0])

    def _execute_only_run(self, run: Run) -> Received | None:
        """Calls the handlers on the receiver thread, which saves two thread switches."""
        self._isolation.add_run(run)
        self._count_started_run()
        self._call_handlers(run)
        self._wait_until(lambda: True)
        if self._is_stopped() or not run.is_handled() or self._count_free_slots() < 1:
            self._start_commit(run, self._services.batcher.submit_commit)
            return NO_DELIVERIES
        # A commit with outputs takes longer than a receive, so it is better left to overlap.
        if run.has_outputs() or self._run_count > 2:
            return self._receive_before_commit(run)
        next_receive = NextReceive(
            self._transport,
            self._services.batcher,
            self._create_receive_body(1) | {"queue": self._options.queue, "wait_ms": 0},
            self._replace_receiver,
            self._release_deliveries,
        )
        self._start_commit(run, next_receive.send_commit)
        return None if next_receive.is_receiver_replaced else next_receive.received

    def _receive_before_commit(self, run: Run) -> Received:
        """Starts the commit's threads only while this one waits, and so needs no GIL."""
        uncommitted_runs = [run]

        def start_commit(*_: object) -> None:
            if uncommitted_runs:
                self._start_commit(uncommitted_runs.pop(), self._services.batcher.submit_commit)

        try:
            return self._attempt_receive(1, ATTEMPT_TIMEOUT_S, start_commit)
        except TillerError:
            return NO_DELIVERIES  # The next receive retries or reports it.
        finally:
            start_commit()

    def _replace_receiver(self) -> bool:
        """Lets another thread receive while this one waits for a slow commit."""
        with suppress(RuntimeError, MemoryError):
            self._thread = start_thread("receiver", self._receive_until_stopped)
            return True
        return False

    def _wait_for_slots(self) -> int:
        """Returns how many runs may start, or 0 once the worker is stopping."""
        self._wait_until(lambda: self._count_free_slots() > 0)
        self._wait_until(lambda: self._count_free_slots() == self._concurrency, LINGER_S)
        # The leases in a reply could expire before this thread has read it.
        while self._is_renewal_delayed() and not self._stopping.is_set():
            self._wait_until(lambda: self._handling_count == 0, CONTENTION_POLL_S)
        return 0 if self._is_stopped() else self._count_free_slots()

    def _is_stopped(self) -> bool:
        return self._stopping.is_set() or self._transport.is_inherited()

    def _is_renewal_delayed(self) -> bool:
        is_possible = compute_max_renewal_delay(self._handling_count) > self._lease_duration > 0
        return is_possible and is_interpreter_contended(self._lease_duration)

    def _count_free_slots(self) -> int:
        return self._concurrency - max(self._handling_count, self._run_count - MAX_PENDING_COMMITS)

    def _wait_until(self, predicate: Callable[[], bool], timeout: float | None = None) -> None:
        deadline = None if timeout is None else time.monotonic() + timeout
        with suppress(Empty):
            while not self._events.empty() or not predicate():
                self._events.get(timeout=deadline and max(0, deadline - time.monotonic()))()

    def _create_receive_body(self, slot_count: int) -> JsonObject:
        max_run_length = min(self._max_run_length, MAX_RECEIVE_COUNT // slot_count)
        run_length = max(1, round(1 / max(self._message_cost, 1 / max_run_length)))
        return {
            "max_messages": slot_count * run_length,
            "max_messages_per_key": run_length,
            "wait_ms": RECEIVE_WAIT_MS,
            "lease_ms": self._lease_ms,
            "confirms_isolation": True,
        }

    def _receive_deliveries(self, slot_count: int) -> Received:
        attempt = partial(self._attempt_receive, slot_count)
        deadline = time.monotonic() + REQUEST_TIMEOUT_S
        return retry_request(attempt, deadline, self._stopping, has_effect=False)

    def _attempt_receive(
        self, slot_count: int, timeout: float, on_sent: SentListener | None = None
    ) -> Received:
        body = encode_json(self._create_receive_body(slot_count))
        request_time = time.monotonic()
        reply = self._transport.send_request("POST", self._receive_path, body, timeout, on_sent)
        return Received(reply["deliveries"], request_time)

    def _create_runs(self, received: Received) -> Iterator[Run]:
        # Each message without a key is a run of its own.
        for _, group in groupby(received.deliveries, lambda delivery: delivery["key"] or object()):
            members = list(group)
            lease = self._renewer.add_lease(members[0], received.request_time)
            yield Run(members, lease, self._options, self._services)

    def _start_runs(self, runs: Iterable[Run]) -> None:
        for run in runs:
            # Handlers that end quickly delay no renewal.
            if self._message_cost >= 1:
                self._wait_for_interpreter(run.lease.duration_ms / 1000)
            self._isolation.add_run(run)
            self._submit_run(run)

    def _submit_run(self, run: Run) -> None:
        self._pool.submit_task(partial(self._execute_run, run))
        self._count_started_run()

    def _wait_for_interpreter(self, lease_duration: float) -> None:
        """Lets the handlers exceed each multiple of the safe count only if they leave CPU time."""
        limit = self._handling_count
        if limit == 0 or limit % compute_safe_handler_count(lease_duration):
            return
        while self._handling_count >= limit and is_interpreter_contended(lease_duration):
            if self._stopping.is_set():
                return
            self._wait_until(lambda: self._handling_count < limit, CONTENTION_POLL_S)

    def _count_started_run(self) -> None:
        self._handling_count += 1
        self._run_count += 1

    def _release_deliveries(self, received: Received) -> None:
        for run in self._create_runs(received):
            run.end_lease()
            self._renewer.remove_lease(run.lease)

    def _execute_run(self, run: Run) -> None:
        # A thread per pending commit would spend most of its time contending for the GIL.
        self._call_handlers(run)
        if future := self._send_first_attempt(run, self._services.batcher.submit_commit):
            future.add_done_callback(partial(self._on_commit_attempted, run))
        else:
            self._end_run(run)

    def _call_handlers(self, run: Run) -> None:
        cost = None
        try:
            cost = run.call_handlers(self._stopping)
        except BaseException as error:
            self._options.report_error(error, None)
        finally:
            self._events.put(partial(self._on_handlers_ended, cost))

    def _start_commit(self, run: Run, sender: CommitSender) -> None:
        """Ends `run` on another thread than the receiver, since retries and listeners may block."""
        future = self._send_first_attempt(run, sender)
        if future and not future.done():
            future.add_done_callback(partial(self._on_commit_attempted, run))
        else:
            self._pool.submit_task(partial(self._end_run, run))

    def _send_first_attempt(self, run: Run, sender: CommitSender) -> Future[None] | None:
        try:
            return run.start_commit(sender)
        except BaseException as error:
            self._options.report_error(error, None)
            return None

    def _on_commit_attempted(self, run: Run, future: Future[None]) -> None:
        if future.exception():
            self._pool.submit_task(partial(self._end_run, run))
        else:
            self._end_run(run)

    def _end_run(self, run: Run) -> None:
        try:
            run.end_lease()
        except BaseException as error:
            self._options.report_error(error, None)
        finally:
            self._renewer.remove_lease(run.lease)
            self._isolation.remove_run(run)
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
        if self._transport.is_inherited():
            return
        joined_thread = None
        while joined_thread is not self._thread:
            join_thread(joined_thread := self._thread, deadline)
        self._aborted.set()
        self._renewer.close()
        self._backup_renewer.renewers.discard(self._renewer)
