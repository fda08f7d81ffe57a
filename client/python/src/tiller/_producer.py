"""Producers: the buffering and batching of sends."""

import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Future, InvalidStateError
from dataclasses import dataclass

from ._closeable import Closeable
from ._errors import (
    CONTENT_REFUSAL_CODES,
    QUEUE_REFUSAL_CODES,
    TillerError,
    format_error,
    get_refusal,
    mark_unconfirmed,
)
from ._limits import check_limits
from ._messages import Destination, Topic, encode_message
from ._process import ProcessLocal, get_process_key
from ._session import AnonymousSession, Session
from ._threads import logger, start_thread
from ._tracing import TraceContext, add_trace_context

MAX_BATCH_COUNT = 5000
MIN_BATCH_BYTES = 256 << 10
MAX_BATCH_BYTES = 4 << 20
# A batch is sized to take this long, since its upload must fit in the timeout of one attempt.
TARGET_BATCH_DURATION_S = 2.0
# A batch is retried until its last deadline, so its deadlines must be close together.
MAX_DEADLINE_SPREAD_S = 1.0
# The memory of a send's future and bookkeeping.
SEND_OVERHEAD_BYTES = 1500


@dataclass(frozen=True)
class ProducerSettings:
    send_timeout: float
    buffer_bytes: int
    trace_context: TraceContext | None
    on_closed: Callable[[Closeable], None]
    open_producer: Callable[[], "Producer"]


@dataclass(slots=True)
class PendingSend:
    queue: Destination
    key: str | None
    encoded: bytes
    deadline: float
    future: Future[None]


Halves = tuple[list[PendingSend], list[PendingSend]]
Refusals = dict[Destination, TillerError]


class Producer(Closeable):
    """Batches and retries sends. Each is stored once, in its key's call order. Thread-safe.

    In a forked child it delegates to a producer of that process, with a session of its own.
    """

    def __init__(self, session: Session | AnonymousSession, settings: ProducerSettings) -> None:
        self._session = session
        self._settings = settings
        self._free_bytes = settings.buffer_bytes
        self._condition = threading.Condition()
        self._waiting: deque[PendingSend] = deque()
        self._batch: list[PendingSend] = []
        self._last_future: Future[None] | None = None
        self._refusal: TillerError | None = None
        self._max_batch_bytes = MIN_BATCH_BYTES
        self._has_ended = False
        self._process_key = get_process_key()
        self._aborted = threading.Event()
        self._delegate = ProcessLocal(self, self._reopen_in_child)
        self._thread = start_thread("producer", self._send_batches)

    def send(
        self,
        queue: Destination,
        key: str | None,
        body: bytes | str,
        *,
        headers: Mapping[str, str] | None = None,
        delay: float = 0,
        ttl: float = 0,
    ) -> Future[None]:
        """Returns a future that completes when the message is saved, or fails with TillerError.

        The call blocks while the send buffer is full. A message whose `key` is None has no order
        and no state. `delay` is in seconds, like the `ttl` after which a waiting message expires.
        """
        producer = self._delegate.get_value()
        future: Future[None] = Future()
        future.set_running_or_notify_cancel()
        try:
            if self._settings.trace_context:
                headers = add_trace_context(headers, self._settings.trace_context())
            encoded = encode_message(queue, key, body, headers, delay, ttl)
            check_limits(queue, key, body, headers, delay, ttl)
            producer._enqueue_send(queue, key, encoded, future)
        except BaseException as error:
            self._on_send_failed(error, was_enqueued=False)
            if not isinstance(error, TillerError):
                raise
            if error.code in CONTENT_REFUSAL_CODES:
                logger.warning("A send to %r failed: %s", queue, error)
            future.set_exception(error)
        return future

    def flush(self, timeout: float | None = None) -> None:
        """Waits until every earlier send has succeeded or failed, or raises TimeoutError."""
        deadline = None if timeout is None else time.monotonic() + timeout
        producer = self._delegate.get_value()
        if last_future := producer._last_future:
            last_future.exception(timeout)
            # The sends of a refused batch are resolved queue by queue.
            futures = [send.future for send in producer._batch]
            for future in futures[: futures.index(last_future)] if last_future in futures else ():
                future.exception(deadline and max(0, deadline - time.monotonic()))

    def close(self, timeout: float = 30.0) -> None:
        Closeable.close(self._delegate.get_value(), timeout)

    def _reopen_in_child(self, inherited: "Producer") -> "Producer":
        producer = self._settings.open_producer()
        if inherited._refusal:
            producer._refuse_new_sends(inherited._refusal)
        return producer

    def _enqueue_send(
        self, queue: Destination, key: str | None, encoded: bytes, future: Future[None]
    ) -> None:
        with self._condition:
            # A future's callback runs on the only thread that can free buffer space.
            if self._free_bytes <= 0 and threading.current_thread() is not self._thread:
                self._condition.wait_for(
                    lambda: self._free_bytes > 0 or self._refusal, self._settings.send_timeout
                )
            if self._refusal:
                raise TillerError(self._refusal.code, self._refusal.detail)
            if self._free_bytes <= 0:
                raise TillerError("OVERLOADED", "the unsaved messages exceed send_buffer_bytes")
            self._free_bytes -= len(encoded) + SEND_OVERHEAD_BYTES
            if not self._waiting:
                self._condition.notify_all()
            deadline = time.monotonic() + self._settings.send_timeout
            self._waiting.append(PendingSend(queue, key, encoded, deadline, future))
            self._last_future = future
        # A signal handler may have closed the producer since the check of the refusal.
        if self._aborted.is_set():
            self._abort_sends()

    def _send_batches(self) -> None:
        try:
            while byte_count := self._fill_batch():
                start_time = time.monotonic()
                self._store_batch(self._batch, {})
                self._resize_batches(byte_count, time.monotonic() - start_time)
                with self._condition:
                    self._free_bytes += byte_count + len(self._batch) * SEND_OVERHEAD_BYTES
                    self._batch = []
                    self._condition.notify_all()
        except BaseException as error:
            detail = f"the producer stopped at {format_error(error)}"
            self._refuse_new_sends(TillerError("UNAVAILABLE", detail))
            self._fail_pending_sends(
                TillerError("OUTCOME_UNKNOWN", detail), TillerError("UNAVAILABLE", detail)
            )
        if isinstance(self._session, AnonymousSession):
            self._session.close()
        self._settings.on_closed(self)
        with self._condition:
            self._has_ended = True
            self._condition.notify_all()

    def _resize_batches(self, byte_count: int, duration: float) -> None:
        target_bytes = int(byte_count * TARGET_BATCH_DURATION_S / max(duration, 0.001))
        self._max_batch_bytes = min(max(target_bytes, MIN_BATCH_BYTES), MAX_BATCH_BYTES)

    def _fill_batch(self) -> int:
        """Waits for sends, and returns their encoded size, or 0 if there will be no more."""
        with self._condition:
            self._condition.wait_for(lambda: self._waiting or self._refusal)
            waiting, batch, byte_count = self._waiting, self._batch, 0
            while waiting and len(batch) < MAX_BATCH_COUNT and byte_count < self._max_batch_bytes:
                if batch and waiting[0].deadline > batch[0].deadline + MAX_DEADLINE_SPREAD_S:
                    break
                byte_count += len(waiting[0].encoded)
                batch.append(waiting.popleft())
            return byte_count

    def _store_batch(self, batch: list[PendingSend], refusals: Refusals) -> None:
        """`refusals` collects the destinations that were refused in earlier parts of the batch."""
        if refusals:
            batch = _fail_refused_sends(batch, refusals)
        if not batch or batch[0].future.done():
            return
        deadline = self._batch[-1].deadline
        try:
            # Only the session knows whether the part of a batch may have been stored.
            if batch is self._batch and deadline <= time.monotonic():
                raise TillerError("UNAVAILABLE", "send_timeout elapsed behind earlier sends")
            messages = [send.encoded for send in batch]
            self._session.store_messages(batch[0].queue, messages, deadline, self._aborted)
        except TillerError as error:
            if self._process_key != get_process_key():
                # Under gevent this loop continues in a child, while the parent stores the sends.
                unknown = TillerError("OUTCOME_UNKNOWN", "the send belongs to the parent process")
                self._fail_pending_sends(unknown, unknown)
            elif _may_have_valid_sends(batch, get_refusal(error)):
                for part in self._split_batch(batch, get_refusal(error)):
                    self._store_batch(part, refusals)
            else:
                failure = self._confirm_failure(error, deadline)
                if failure.code in QUEUE_REFUSAL_CODES:
                    refusals[batch[0].queue] = failure
                _resolve_sends(batch, failure)
                self._on_send_failed(failure, was_enqueued=True)
        else:
            _resolve_sends(batch, None)

    def _split_batch(self, batch: list[PendingSend], refusal: TillerError) -> Halves:
        """Bisects the queues if one of them was refused. Each key keeps its order."""
        if refusal.code not in QUEUE_REFUSAL_CODES:
            return _bisect_sends(batch)
        queues = list(dict.fromkeys(send.queue for send in batch))
        first_queues = set(queues[: len(queues) // 2])
        halves = (
            [send for send in batch if send.queue in first_queues],
            [send for send in batch if send.queue not in first_queues],
        )
        # A topic and any other destination may lead to one queue.
        has_topic = any(isinstance(queue, Topic) for queue in queues)
        return _bisect_sends(batch) if has_topic and _have_common_key(*halves) else halves

    def _confirm_failure(self, error: TillerError, deadline: float) -> TillerError:
        """Returns the error that is true of all copies, which an anonymous session's already is."""
        return error

    def _on_send_failed(self, error: BaseException, *, was_enqueued: bool) -> None:
        """An anonymous producer continues after a failed send."""

    def _refuse_new_sends(self, refusal: TillerError) -> None:
        with self._condition:
            self._refusal = self._refusal or refusal
            self._condition.notify_all()

    def _fail_pending_sends(self, batch_error: TillerError, waiting_error: TillerError) -> None:
        with self._condition:
            batch, waiting = list(self._batch), list(self._waiting)
            self._waiting.clear()
        _resolve_sends([send for send in batch if not send.future.done()], batch_error)
        _resolve_sends(waiting, waiting_error)

    def _start_closing(self) -> None:
        self._refuse_new_sends(TillerError("UNAVAILABLE", "the producer is closed"))

    def _finish_closing(self, deadline: float) -> None:
        if threading.current_thread() is self._thread:
            raise RuntimeError("a callback of a send cannot wait for its producer to close")
        # Unlike a join, this releases the lock, which a signal handler's thread may hold in `send`.
        with self._condition:
            self._condition.wait_for(lambda: self._has_ended, deadline - time.monotonic())
        self._aborted.set()
        self._abort_sends()

    def _abort_sends(self) -> None:
        self._fail_pending_sends(
            TillerError("OUTCOME_UNKNOWN", "the producer was closed before the response arrived"),
            TillerError("UNAVAILABLE", "the producer was closed before the message was sent"),
        )


class NamedProducer(Producer):
    """A producer that can resume after a restart. It stores no message after a failed one."""

    def __init__(self, session: Session, settings: ProducerSettings) -> None:
        self.epoch = session.epoch
        """Save it before the first send, and pass it as `previous_epoch` after a restart."""
        self.initial_sequence = session.next_sequence
        """The sequence of the first send, from 1. All lower sequences are stored."""
        self._named_session = session
        super().__init__(session, settings)

    def close(self, timeout: float = 30.0) -> None:
        if not self._named_session.transport.is_inherited():
            super().close(timeout)

    def _reopen_in_child(self, inherited: Producer) -> Producer:
        raise RuntimeError(
            "a named producer cannot be used after a fork, since two processes would share its "
            "sequences: call open_named_producer in this process"
        )

    def _split_batch(self, batch: list[PendingSend], refusal: TillerError) -> Halves:
        """Every send keeps its sequence."""
        return _bisect_sends(batch)

    def _confirm_failure(self, error: TillerError, deadline: float) -> TillerError:
        session = self._named_session
        failure = session.resolve_failed_send(error, deadline, self._aborted, is_named=True)
        if failure and failure.code != "OUTCOME_UNKNOWN":
            return failure
        reason = (
            "its close failed" if failure else "its sequence is stored, perhaps by a later epoch"
        )
        return mark_unconfirmed(get_refusal(error), f"the send failed and {reason}")

    def _on_send_failed(self, error: BaseException, *, was_enqueued: bool) -> None:
        if isinstance(error, TillerError) and get_refusal(error).code == "FENCED_EPOCH":
            refusal = get_refusal(error)
        else:
            detail = f"open the producer again with previous_epoch {self.epoch}; it stopped at"
            refusal = TillerError("SESSION_EXPIRED", f"{detail} {format_error(error)}")
        self._refuse_new_sends(refusal)
        if was_enqueued:
            is_unknown = isinstance(error, TillerError) and error.code == "OUTCOME_UNKNOWN"
            # The rest of the batch was in the same requests.
            unknown = TillerError("OUTCOME_UNKNOWN", refusal.detail)
            self._fail_pending_sends(unknown if is_unknown else refusal, refusal)


def _bisect_sends(sends: list[PendingSend]) -> Halves:
    return sends[: len(sends) // 2], sends[len(sends) // 2 :]


def _have_common_key(first: list[PendingSend], second: list[PendingSend]) -> bool:
    first_keys = {send.key for send in first if send.key is not None}
    return any(send.key in first_keys for send in second)


def _fail_refused_sends(sends: list[PendingSend], refusals: Refusals) -> list[PendingSend]:
    """Returns the other sends. Sends that alternate with these would else take a request each."""
    refused_sends: dict[Destination, list[PendingSend]] = {}
    for send in sends:
        if send.queue in refusals:
            refused_sends.setdefault(send.queue, []).append(send)
    for queue, queue_sends in refused_sends.items():
        _resolve_sends(queue_sends, refusals[queue])
    return [send for send in sends if send.queue not in refusals]


def _may_have_valid_sends(batch: list[PendingSend], error: TillerError) -> bool:
    if error.code in QUEUE_REFUSAL_CODES:
        return any(send.queue != batch[0].queue for send in batch)
    return error.code in CONTENT_REFUSAL_CODES and len(batch) > 1


def _resolve_sends(sends: list[PendingSend], error: TillerError | None) -> None:
    if error and sends:
        logger.warning("%d send(s) failed, the first to %r: %s", len(sends), sends[0].queue, error)
    for send in sends:
        try:
            if error:
                send.future.set_exception(TillerError(error.code, error.detail))
            else:
                send.future.set_result(None)
        except InvalidStateError:
            pass  # A close has timed out meanwhile.
        except BaseException:  # A future catches only the Exception of a callback.
            logger.exception("A callback of a send to %r failed", send.queue)
