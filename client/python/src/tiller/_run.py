"""A run: the messages of one key that are leased, handled and committed together."""

import inspect
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from threading import Event

from ._commits import CommitBatcher
from ._errors import (
    CONTENT_REFUSAL_CODES,
    RETRIABLE_CODES,
    NotSentError,
    TillerError,
    format_error,
    get_refusal,
    mark_unconfirmed,
)
from ._messages import (
    JsonObject,
    Message,
    decode_content,
    decode_message,
    encode_content,
    encode_json,
)
from ._renewer import Lease, LeaseRenewer
from ._retry import retry_request
from ._threads import logger
from ._tracing import TraceContext
from ._transaction import Effects, Handler, Transaction, create_nack
from ._transport import Transport, format_path

# A run that reaches one of these targets has a cost of 1.
TARGET_DURATION_S = 0.02
TARGET_OUTPUT_BYTES = 512 << 10
TARGET_OUTPUT_COUNT = 250
MAX_COST = 4
# A proxy may send these briefly, as during a reload, which must not cost a delivery attempt.
TRANSIENT_PROXY_CODES = {"INVALID_REQUEST", "PERMISSION_DENIED", "UNAUTHENTICATED"}
# These failures are reported before the release, which may wait for the same outage.
OUTAGE_CODES = {"OUTCOME_UNKNOWN", "UNAVAILABLE"}
# A return that times out this often while renewals succeed is abandoned, so the lease expires.
MAX_RENEWED_RELEASE_TIMEOUTS = 2

CommitSender = Callable[[bytes], Future[None]]
CommitListener = Callable[[Message, TillerError | None], None]
ErrorListener = Callable[[BaseException, Message | None], None]


@dataclass(frozen=True)
class RunOptions:
    """What the application chose for all runs of a worker."""

    queue: str
    handler: Handler
    on_commit: CommitListener | None
    on_error: ErrorListener | None
    commit_timeout: float
    trace_context: TraceContext | None

    def report_commit(self, message: Message, error: TillerError | None) -> None:
        try:
            if self.on_commit:
                _call_listener(self.on_commit, message, error)
        except BaseException as listener_error:
            _log_failure("on_commit", self.queue, listener_error)

    def report_error(self, error: BaseException, message: Message | None) -> None:
        if not self.on_error:
            subject = f"Message {message.message_id}" if message else "The worker"
            _log_failure(subject, self.queue, error)
            return
        try:
            _call_listener(self.on_error, error, message)
        except BaseException as listener_error:
            _log_failure("on_error", self.queue, listener_error)


@dataclass(frozen=True)
class RunServices:
    """What all runs of a worker share."""

    transport: Transport
    renewer: LeaseRenewer
    batcher: CommitBatcher
    retry_batcher: CommitBatcher
    """Keeps the commits of an unavailable shard, whose batches are slow, apart from new ones."""
    aborted: Event


class Run:
    """Owned by one thread."""

    def __init__(
        self,
        deliveries: list[JsonObject],
        lease: Lease,
        options: RunOptions,
        services: RunServices,
    ) -> None:
        self.lease = lease
        self._deliveries = deliveries
        self._options = options
        self._services = services
        self._batcher = services.batcher
        self._aborted = services.aborted
        self._handled: list[Effects] = []
        self._nack: JsonObject | None = None
        # A copy of a failed request may commit the messages below this index.
        self._unknown_end = 0
        self._started_commit: Future[None] | None = None

    def call_handlers(self, stopping: Event) -> float | None:
        """Handles messages until one fails. Returns the mean cost, or None if none succeeded."""
        state = decode_content(self._deliveries[0], "state")
        start_time = time.monotonic()
        cost = output_cost = 0.0
        for delivery in self._deliveries:
            if cost >= MAX_COST or not self._confirm_lease(stopping) or stopping.is_set():
                break
            effects = Effects(decode_message(self._options.queue, delivery), state)
            self._call_handler(effects)
            if effects.nack is not None:
                self._nack = effects.nack
                break
            self._handled.append(effects)
            state = effects.state
            for output in effects.outputs:
                output_cost += max(len(output) / TARGET_OUTPUT_BYTES, 1 / TARGET_OUTPUT_COUNT)
            cost = max(output_cost, (time.monotonic() - start_time) / TARGET_DURATION_S)
        return cost / len(self._handled) if self._handled else None

    def has_outputs(self) -> bool:
        return any(effects.outputs for effects in self._handled)

    def is_handled(self) -> bool:
        """Returns whether every handler has succeeded."""
        return len(self._handled) == len(self._deliveries)

    def start_commit(self, sender: CommitSender) -> Future[None] | None:
        """Starts the first attempt of `end_lease` with `sender`, if every handler succeeded."""
        if self.is_handled() and not self._aborted.is_set():
            self._started_commit = sender(self._encode_commit(0, len(self._handled)))
        return self._started_commit

    def end_lease(self) -> None:
        """Commits the handled messages, and nacks a failed one or releases the rest."""
        count = len(self._handled)
        if not count or self._commit_range(0, count):
            self._return_remaining_messages(count)

    def _return_remaining_messages(self, index: int) -> None:
        """Ends the lease if exactly the messages below `index` are committed."""
        if self._nack is not None and index == len(self._handled):
            self._return_despite_outage(index, "nack", self._nack)
        elif index < len(self._deliveries):
            self._return_despite_outage(index, "release", {})

    def _return_despite_outage(
        self, index: int, action: str, body: JsonObject
    ) -> TillerError | None:
        """Retries beyond the timeout, since a lease outlasts an outage.

        Its expiry would count an attempt, and lose a nack's action and delay.
        """
        renewed_timeout_count = 0
        while renewed_timeout_count < MAX_RENEWED_RELEASE_TIMEOUTS:
            expiry_time = self.lease.min_expiry_time
            error = self._return_message(index, action, body)
            is_retriable = error and get_refusal(error).code in RETRIABLE_CODES
            if not is_retriable or self.lease.ended or self._aborted.is_set():
                break
            if self.lease.min_expiry_time != expiry_time:
                renewed_timeout_count += 1
        return error

    def _confirm_lease(self, stopping: Event) -> bool:
        """Returns whether the lease is certainly live, after a renewal if necessary."""
        if not self.lease.ended and time.monotonic() >= self.lease.min_expiry_time:
            try:
                self._services.renewer.confirm_lease(self.lease, stopping)
            except TillerError as error:
                if not self.lease.ended and not stopping.is_set():
                    self._options.report_error(error, None)
                return False
        return not self.lease.ended

    def _call_handler(self, effects: Effects) -> None:
        handler: Callable[[Message, Transaction], object] = self._options.handler
        try:
            result = handler(effects.message, Transaction(effects, self._options.trace_context))
            if result is not None and _is_deferred_work(result):
                raise TypeError(f"the handler returned {result!r} instead of doing its work")
        except BaseException as error:
            effects.nack = create_nack(format_error(error))
            self._options.report_error(error, effects.message)
        effects.finished = True

    def _commit_range(self, start: int, end: int) -> bool:
        """Returns whether all were committed. Bisects a refused range to nack only the cause."""
        bisected_codes = CONTENT_REFUSAL_CODES if end - start > 1 else set()
        refusal = self._send_commit(start, end, TRANSIENT_PROXY_CODES - bisected_codes)
        if refusal and refusal.code in bisected_codes:
            middle = (start + end) // 2
            return self._commit_range(start, middle) and self._commit_range(middle, end)
        if refusal and refusal.code not in OUTAGE_CODES and refusal.code != "LEASE_EXPIRED":
            refusal = self._resolve_refusal(start, end, refusal)
        failure = refusal
        if refusal and refusal.code != "OUTCOME_UNKNOWN" and start < self._unknown_end:
            failure = mark_unconfirmed(refusal, "another copy of the request may have committed it")
        for effects in self._handled[start:end]:
            self._options.report_commit(effects.message, failure)
        if failure:
            self._options.report_error(failure, self._handled[start].message)
            skipped = TillerError("LEASE_EXPIRED", "the commit of an earlier message failed")
            for index, effects in enumerate(self._handled[end:], end):
                outcome = failure if index < self._unknown_end else skipped
                self._options.report_commit(effects.message, outcome)
            code = get_refusal(failure).code
            if code in OUTAGE_CODES or (code in RETRIABLE_CODES and start < self._unknown_end):
                error = self._return_despite_outage(start, "release", {})
                # If the commit took effect, the messages after it are still leased.
                if error and error.code == "LEASE_EXPIRED":
                    self._return_remaining_messages(end)
        return failure is None

    def _send_commit(
        self, start: int, end: int, retriable_proxy_codes: set[str]
    ) -> TillerError | None:
        """Returns the last response's own error, or None if the range is committed."""
        try:
            retry_request(
                partial(self._attempt_commit, start, end),
                time.monotonic() + self._options.commit_timeout,
                self._aborted,
                has_started=self._started_commit is not None,
                retriable_proxy_codes=retriable_proxy_codes,
            )
        except TillerError as error:
            if error.code == "LEASE_EXPIRED":
                self._unknown_end = 0
            elif not isinstance(error, NotSentError):
                self._unknown_end = max(self._unknown_end, end)
            return get_refusal(error)
        return None

    def _resolve_refusal(self, start: int, end: int, refusal: TillerError) -> TillerError | None:
        """Ends the lease, so that no copy of the commit can succeed. Returns None if one has."""
        if refusal.code in RETRIABLE_CODES:
            error = self._return_message(start, "release", {})
        else:
            error = self._return_message(start, "nack", create_nack(str(refusal)))
        if not error:
            self._unknown_end = 0
        elif error.code == "LEASE_EXPIRED" and not self._send_commit(start, end, set()):
            return None
        return refusal

    def _attempt_commit(self, start: int, end: int, _: float) -> None:
        future, self._started_commit = self._started_commit, None
        future = future or self._batcher.submit_commit(self._encode_commit(start, end))
        if (error := future.exception()) is not None:
            if isinstance(error, TillerError) and get_refusal(error).code in RETRIABLE_CODES:
                self._batcher = self._services.retry_batcher
            raise error

    def _encode_commit(self, start: int, end: int) -> bytes:
        handled = self._handled[start:end]
        lease = encode_json(self._deliveries[start]["lease"])
        fields = b'"lease":%b,"message_count":%d,"chained_state":true' % (lease, len(handled))
        if any(effects.state_changed for effects in handled):
            state = handled[-1].state
            fields += b',"state":null' if state is None else b"," + encode_content("state", state)
        timers = {name: timer for effects in handled for name, timer in effects.timers.items()}
        if timers:
            cancelled_names = [name for name, timer in timers.items() if timer is None]
            fields += b',"set_timers":[%b]' % b",".join(filter(None, timers.values()))
            fields += b',"cancel_timers":%b' % encode_json(cancelled_names)
        outputs = b",".join(output for effects in handled for output in effects.outputs)
        return b'{%b,"outputs":[%b]}' % (fields, outputs)

    def _return_message(self, index: int, action: str, body: JsonObject) -> TillerError | None:
        delivery = self._deliveries[index]
        path = format_path("leases", delivery["lease"], action)
        try:
            attempt = partial(
                self._services.transport.send_request, "POST", path, encode_json(body)
            )
            retry_request(attempt, time.monotonic() + self._options.commit_timeout, self._aborted)
        except TillerError as error:
            if error.code != "LEASE_EXPIRED":
                self._options.report_error(error, decode_message(self._options.queue, delivery))
            return error
        return None


def _call_listener(listener: Callable[..., object], *arguments: object) -> None:
    result = listener(*arguments)
    # Unlike a handler, a listener may return a future, whose work has started.
    if inspect.iscoroutine(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise TypeError(f"the listener returned {result!r} instead of doing its work")


def _is_deferred_work(result: object) -> bool:
    if isinstance(result, Future):
        return not result.done() or result.cancelled() or result.exception() is not None
    return inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result)


def _log_failure(subject: str, queue: str, error: BaseException) -> None:
    traceback = None if isinstance(error, TillerError) else error
    with suppress(BaseException):  # Formatting a traceback runs the application's code.
        logger.warning(
            "%s of %r failed: %s", subject, queue, format_error(error), exc_info=traceback
        )
