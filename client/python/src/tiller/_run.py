"""A run: the messages of one key that are leased, handled and committed together."""

import inspect
import json
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from threading import Event

from ._commits import CommitBatcher
from ._errors import CONTENT_REFUSAL_CODES, TillerError
from ._messages import JsonObject, Message, decode_content, decode_message, encode_content
from ._renewer import Lease
from ._retry import retry_request
from ._threads import logger
from ._tracing import TraceContext
from ._transaction import Effects, Handler, Transaction, create_nack
from ._transport import REQUEST_TIMEOUT_S, Transport, format_path

# A run that reaches one of these targets has a cost of 1.
TARGET_DURATION_S = 0.02
TARGET_OUTPUT_BYTES = 512 << 10
TARGET_OUTPUT_COUNT = 250
MAX_COST = 4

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
                self.on_commit(message, error)
        except BaseException:
            logger.exception("on_commit failed for a message of queue %r", self.queue)

    def report_error(self, error: BaseException, message: Message | None) -> None:
        if not self.on_error:
            subject = f"Message {message.message_id}" if message else "The worker"
            traceback = None if isinstance(error, TillerError) else error
            logger.warning("%s of %r failed: %r", subject, self.queue, error, exc_info=traceback)
            return
        try:
            self.on_error(error, message)
        except BaseException:
            logger.exception("on_error failed for queue %r", self.queue)


class Run:
    """Owned by one thread."""

    def __init__(
        self,
        deliveries: list[JsonObject],
        lease: Lease,
        options: RunOptions,
        transport: Transport,
        batcher: CommitBatcher,
        aborted: Event,
    ) -> None:
        self.lease = lease
        self._deliveries = deliveries
        self._options = options
        self._transport = transport
        self._batcher = batcher
        self._aborted = aborted
        self._handled: list[Effects] = []
        self._nack: JsonObject | None = None
        self._started_commit: Future[None] | None = None

    def call_handlers(self, stopping: Event) -> float | None:
        """Handles messages until one fails. Returns the mean cost, or None if none succeeded."""
        state = decode_content(self._deliveries[0], "state")
        start_time = time.monotonic()
        cost = output_cost = 0.0
        for delivery in self._deliveries:
            if stopping.is_set() or self.lease.ended or cost >= MAX_COST:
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

    def start_commit(self) -> Future[None] | None:
        """Starts the first attempt of `end_lease` without blocking, if every handler succeeded."""
        count = len(self._handled)
        if count == len(self._deliveries) and not self._aborted.is_set():
            self._started_commit = self._batcher.submit_commit(self._encode_commit(0, count))
        return self._started_commit

    def end_lease(self) -> None:
        """Commits the handled messages, and nacks a failed one or releases the rest."""
        count = len(self._handled)
        if count and not self._commit_range(0, count):
            return
        if self._nack is not None:
            self._return_message(count, "nack", self._nack)
        elif count < len(self._deliveries):
            self._return_message(count, "release", {})

    def _call_handler(self, effects: Effects) -> None:
        handler: Callable[[Message, Transaction], object] = self._options.handler
        try:
            result = handler(effects.message, Transaction(effects, self._options.trace_context))
            if result is not None and (inspect.isawaitable(result) or inspect.isgenerator(result)):
                raise TypeError(f"the handler returned {result!r} instead of doing its work")
        except BaseException as error:
            effects.nack = create_nack(repr(error))
            self._options.report_error(error, effects.message)
        effects.finished = True

    def _commit_range(self, start: int, end: int) -> bool:
        """Returns whether all were committed. Bisects a refused range to nack only the cause."""
        failure = None
        try:
            retry_request(
                partial(self._attempt_commit, start, end),
                self._options.commit_timeout,
                self._aborted,
                has_started=self._started_commit is not None,
            )
        except TillerError as error:
            failure = error
        if failure and failure.code in CONTENT_REFUSAL_CODES:
            if end - start > 1:
                middle = (start + end) // 2
                return self._commit_range(start, middle) and self._commit_range(middle, end)
            self._return_message(start, "nack", create_nack(str(failure)))
        for effects in self._handled[start:end]:
            self._options.report_commit(effects.message, failure)
        if failure:
            self._options.report_error(failure, self._handled[start].message)
            skipped = TillerError("LEASE_EXPIRED", "the commit of an earlier message failed")
            for effects in self._handled[end:]:
                self._options.report_commit(effects.message, skipped)
        return failure is None

    def _attempt_commit(self, start: int, end: int) -> None:
        future, self._started_commit = self._started_commit, None
        (future or self._batcher.submit_commit(self._encode_commit(start, end))).result()

    def _encode_commit(self, start: int, end: int) -> str:
        handled = self._handled[start:end]
        lease = json.dumps(self._deliveries[start]["lease"])
        fields = f'"lease":{lease},"message_count":{len(handled)},"chained_state":true'
        if any(effects.state_changed for effects in handled):
            state = handled[-1].state
            fields += ',"state":null' if state is None else f',{encode_content("state", state)}'
        outputs = ",".join(output for effects in handled for output in effects.outputs)
        return f'{{{fields},"outputs":[{outputs}]}}'

    def _return_message(self, index: int, action: str, body: JsonObject) -> None:
        delivery = self._deliveries[index]
        path = format_path("leases", delivery["lease"], action)
        try:
            attempt = partial(self._transport.send_request, "POST", path, json.dumps(body))
            retry_request(attempt, REQUEST_TIMEOUT_S, self._aborted)
        except TillerError as error:
            if error.code != "LEASE_EXPIRED":
                self._options.report_error(error, decode_message(self._options.queue, delivery))
