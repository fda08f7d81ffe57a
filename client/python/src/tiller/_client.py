"""The entry point of the package."""

import inspect
import math
import signal
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any
from urllib.parse import urlencode

from ._backup_renewer import BackupRenewer
from ._closeable import Closeable
from ._errors import StaleTicketError, TillerError
from ._event_loop import find_running_loop, run_loop_until_shutdown
from ._idempotent import (
    IdempotentReceipt,
    IdempotentRequest,
    add_idempotency,
    get_idempotent_outcome,
)
from ._isolation import HandlerIsolation
from ._limits import check_limits
from ._messages import (
    Destination,
    Topic,
    JsonObject,
    decode_content,
    encode_json,
    encode_message,
    to_milliseconds,
)
from ._process import ProcessLocal
from ._producer import NamedProducer, Producer, ProducerSettings
from ._retry import retry_request
from ._run import CommitListener, ErrorListener, RunOptions
from ._session import AnonymousSession, Session
from ._tracing import TraceContext, add_trace_context
from ._transaction import Handler
from ._transport import REQUEST_TIMEOUT_S, Transport, format_path
from ._worker import MAX_RECEIVE_COUNT, Worker


@dataclass(frozen=True)
class ClientResources:
    """What a client owns in one process."""

    transport: Transport
    backup_renewer: BackupRenewer
    isolation: HandlerIsolation = field(default_factory=HandlerIsolation)
    workers: set[Closeable] = field(default_factory=set)
    producers: set[Closeable] = field(default_factory=set)
    closing: threading.Event = field(default_factory=threading.Event)
    workers_closed: threading.Event = field(default_factory=threading.Event)
    """Until then, a closing client serves the calls that its handlers may make."""
    closed: threading.Event = field(default_factory=threading.Event)

    def reopen_in_child(self) -> "ClientResources":
        transport = self.transport.reopen_in_child()
        resources = ClientResources(transport, BackupRenewer(transport))
        if self.closing.is_set():
            resources.closing.set()
            resources.workers_closed.set()
            resources.closed.set()
        return resources


class Client(Closeable):
    """The connections to one cluster. Thread-safe, and a forked child opens its own.

    Args:
        urls: The HTTP addresses of some brokers, as a sequence or separated by commas.
        token: The access token of a secured cluster.
        ssl_context: The TLS settings for https addresses, such as the trusted authority.
        send_timeout: For how many seconds a send or commit is retried.
        send_buffer_bytes: The memory for the unsaved messages of each producer.
        trace_context: Returns the caller's W3C trace headers, for its sends and outputs.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        send_timeout: float = 60.0,
        send_buffer_bytes: int = 32 << 20,
        trace_context: TraceContext | None = None,
    ) -> None:
        _check_range("send_timeout", send_timeout, 0.1, threading.TIMEOUT_MAX)
        _check_range("send_buffer_bytes", send_buffer_bytes, 1, math.inf)
        _check_synchronous("trace_context", trace_context)
        urls = urls.split(",") if isinstance(urls, str) else urls
        transport = Transport(urls, token, ssl_context)
        resources = ClientResources(transport, BackupRenewer(transport))
        self._resources_by_process = ProcessLocal(resources, ClientResources.reopen_in_child)
        self._settings = ProducerSettings(
            send_timeout,
            send_buffer_bytes,
            trace_context,
            on_closed=lambda producer: self._resources.producers.discard(producer),
            open_producer=self._create_producer,
        )

    @property
    def _resources(self) -> ClientResources:
        return self._resources_by_process.get_value()

    def open_producer(self) -> Producer:
        """Returns an anonymous producer, which deduplicates its own retries."""
        self._require_open()
        return self._create_producer()

    def open_named_producer(self, name: str, previous_epoch: int = 0) -> NamedProducer:
        """Opens `name`, which fences its previous holder.

        Raises SESSION_EXPIRED if the name was deleted since `previous_epoch`, which is 0 at first.
        """
        self._require_open()
        path = format_path("producers", name, "open")
        reply = self._write_with_ticket(
            "POST", path, encode_json({"previous_epoch": previous_epoch})
        )
        session = Session(
            self._resources.transport, reply["id"], reply["epoch"], reply["next_sequence"]
        )
        producer = NamedProducer(session, self._settings)
        self._resources.producers.add(producer)
        return producer

    def send_idempotent(
        self,
        queue: Destination,
        key: str | None,
        body: bytes | str,
        *,
        idempotency_key: str,
        created_at: float | None = None,
        headers: Mapping[str, str] | None = None,
        delay: float = 0,
        ttl: float = 0,
    ) -> IdempotentReceipt:
        """Saves a message, unless the queue has saved one with the same two keys within its window.

        Raises CONFLICT if that message had other content. A refusal whose cause can end, such as
        QUEUE_NOT_FOUND, is the detail of an OUTCOME_UNKNOWN, since a proxy's copy may be stored.

        Args:
            created_at: A time that is equal in all repeats, as from `time.time`; by default now.
                With it, a repeat after the window raises IDEMPOTENCY_KEY_EXPIRED instead of storing
                a second copy.
        """
        self._require_open()
        if self._settings.trace_context:
            headers = add_trace_context(headers, self._settings.trace_context())
        message = encode_message(queue, key, body, headers, delay, ttl)
        check_limits(queue, key, body, headers, delay, ttl)
        segments = ("topics", queue.name) if isinstance(queue, Topic) else ("queues", queue)
        request = IdempotentRequest(
            self._resources.transport,
            format_path(*segments, "messages"),
            add_idempotency(message, idempotency_key, created_at),
        )
        deadline = time.monotonic() + self._settings.send_timeout
        try:
            reply = retry_request(request.make_attempt, deadline, self._resources.closed)
        except TillerError as error:
            raise get_idempotent_outcome(error) from None
        return IdempotentReceipt(reply["message_id"], reply["duplicate"])

    def start_worker(
        self,
        queue: str,
        handler: Handler,
        *,
        concurrency: int = 1,
        lease_duration: float | None = None,
        max_run_length: int = 256,
        on_commit: CommitListener | None = None,
        on_error: ErrorListener | None = None,
    ) -> Worker:
        """Calls `handler` on background threads. Returning commits, and raising nacks.

        Args:
            concurrency: How many handlers run at once, each for a different key.
            lease_duration: In seconds; by default the queue's. Leases are renewed automatically.
            max_run_length: How many messages of one key may be leased and committed together.
            on_commit: Receives each handled message with its commit's error, or with None.
            on_error: Receives the errors of handlers, commits and receives, instead of the log.
        """
        if self._resources.closing.is_set():
            raise TillerError("UNAVAILABLE", "the client is closed")
        _check_synchronous("handler", handler)
        _check_synchronous("on_commit", on_commit)
        _check_synchronous("on_error", on_error)
        _check_range("concurrency", concurrency, 1, MAX_RECEIVE_COUNT)
        _check_range("max_run_length", max_run_length, 1, 1024)
        lease_ms = None
        if lease_duration is not None:
            _check_range("lease_duration", lease_duration, 0.1, 12 * 3600)
            lease_ms = to_milliseconds(lease_duration)
        options = RunOptions(
            queue,
            handler,
            on_commit,
            on_error,
            self._settings.send_timeout,
            self._settings.trace_context,
        )
        worker = Worker(
            self._resources.transport,
            self._resources.backup_renewer,
            self._resources.isolation,
            options,
            concurrency,
            max_run_length,
            lease_ms,
            self._resources.workers.discard,
        )
        self._resources.workers.add(worker)
        return worker

    def read_state(self, queue: str, key: str) -> bytes | None:
        """Returns a key's state, or None if it is unset. The read is linearizable."""
        reply = self._call_api("GET", format_path("queues", queue, "keys", key, "state"))
        return decode_content(reply, "state")

    def put_queue(self, queue: str, **settings: int | str | bool) -> dict[str, Any]:
        """Creates a queue or changes `settings`, which have their HTTP names, such as lease_ms."""
        return self._write_with_ticket("PUT", format_path("queues", queue), encode_json(settings))

    def get_queue(self, queue: str) -> dict[str, Any]:
        """Returns a queue's settings and counts under their HTTP names, such as "ready"."""
        return self._call_api("GET", format_path("queues", queue))

    def put_topic(self, topic: str, **settings: int | str) -> dict[str, Any]:
        """Creates a topic or changes its idempotency_window_ms, and returns its HTTP fields."""
        return self._write_with_ticket("PUT", format_path("topics", topic), encode_json(settings))

    def get_topic(self, topic: str) -> dict[str, Any]:
        """Returns a topic's HTTP fields, with its "subscriptions"."""
        return self._call_api("GET", format_path("topics", topic))

    def list_topics(self, prefix: str = "") -> list[dict[str, Any]]:
        """Returns the topics whose names start with `prefix`, without their subscriptions."""
        topics: list[dict[str, Any]] = []
        query = {"prefix": prefix}
        while True:
            page = self._call_api("GET", f"{format_path('topics')}?{urlencode(query)}")
            topics += page["topics"]
            if page["next_after"] is None:
                return topics
            query["after"] = page["next_after"]

    def delete_topic(self, topic: str) -> None:
        """Deletes a topic and its subscriptions. The queues keep their copies."""
        topic_id = self.get_topic(topic)["id"]
        self._write_with_ticket("DELETE", format_path("topics", topic), b"", id=topic_id)

    def put_subscription(
        self, topic: str, queue: str, header_equals: Mapping[str, str] | None = None
    ) -> None:
        """Gives `queue` a copy of each later message of `topic` that has all of `header_equals`."""
        path = format_path("topics", topic, "subscriptions", queue)
        body = encode_json({"header_equals": dict(header_equals or {})})
        self._write_with_ticket("PUT", path, body)

    def delete_subscription(self, topic: str, queue: str) -> None:
        """Ends a subscription, if it exists."""
        self._write_with_ticket("DELETE", format_path("topics", topic, "subscriptions", queue), b"")

    def set_quota(self, prefix: str, **limits: int) -> dict[str, Any]:
        """Creates a quota or changes `limits`: max_bytes, max_queues or max_sends_per_s."""
        return self._write_with_ticket("PUT", format_path("quotas", prefix), encode_json(limits))

    def list_quotas(self) -> list[dict[str, Any]]:
        """Returns the limits and usage of each quota on whose prefix the token has a right."""
        return list(self._call_api("GET", format_path("quotas"))["quotas"])

    def delete_quota(self, prefix: str) -> None:
        """Removes a quota, if it exists."""
        self._write_with_ticket("DELETE", format_path("quotas", prefix), b"")

    def rotate_token(self, name: str) -> str:
        """Gives a token a second secret, and returns it. After OUTCOME_UNKNOWN, cancel first."""
        reply = self._write_with_ticket("POST", format_path("tokens", name, "rotate"), b"")
        return str(reply["secret"])

    def finish_token_rotation(self, name: str) -> None:
        """Revokes the older secret of a token, if it has two."""
        self._write_with_ticket("POST", format_path("tokens", name, "finish-rotation"), b"")

    def cancel_token_rotation(self, name: str) -> None:
        """Revokes the newer secret of a token, if it has two."""
        self._write_with_ticket("POST", format_path("tokens", name, "cancel-rotation"), b"")

    def wait_for_shutdown(self) -> None:
        """Blocks the main thread until SIGINT or SIGTERM, or until the client starts to close."""
        if loop := find_running_loop():
            run_loop_until_shutdown(loop, self._resources.closing)
            return
        previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            with suppress(KeyboardInterrupt):
                # A signal that another thread receives does not interrupt the wait.
                while not self._resources.closing.wait(0.2):
                    pass
        finally:
            signal.signal(signal.SIGTERM, previous_handler)

    def _create_producer(self) -> Producer:
        producer = Producer(AnonymousSession(self._resources.transport), self._settings)
        self._resources.producers.add(producer)
        if self._resources.workers_closed.is_set():
            producer._start_closing()
        return producer

    def _call_api(self, method: str, path: str, body: bytes = b"") -> JsonObject:
        attempt = partial(self._resources.transport.send_request, method, path, body)
        deadline = time.monotonic() + REQUEST_TIMEOUT_S
        return retry_request(attempt, deadline, self._resources.closed, has_effect=method != "GET")

    def _write_with_ticket(self, method: str, path: str, body: bytes, **guards: int) -> JsonObject:
        """Makes a write whose late copy cannot undo a later one."""
        ticket = ""

        def attempt_write(timeout: float) -> JsonObject:
            nonlocal ticket
            for _ in range(1 if ticket else 2):  # A request without a ticket only fetches one.
                try:
                    uri = f"{path}?{urlencode({**guards, 'ticket': ticket})}"
                    return self._resources.transport.send_request(method, uri, body, timeout)
                except StaleTicketError as error:
                    ticket = error.ticket
            detail = "another write, or a copy of this one, invalidated the request's ticket"
            raise TillerError("OUTCOME_UNKNOWN", detail)

        return retry_request(
            attempt_write, time.monotonic() + REQUEST_TIMEOUT_S, self._resources.closed
        )

    def _require_open(self) -> None:
        if self._resources.workers_closed.is_set():
            raise TillerError("UNAVAILABLE", "the client is closed")

    def _start_closing(self) -> None:
        self._resources.closing.set()

    def _finish_closing(self, deadline: float) -> None:
        # Workers close first, because their handlers may use the producers.
        _close_resources(self._resources.workers.copy(), deadline)
        self._resources.workers_closed.set()
        _close_resources(self._resources.producers.copy(), deadline)
        self._resources.closed.set()
        self._resources.backup_renewer.close()
        self._resources.transport.close()


def _close_resources(resources: set[Closeable], deadline: float) -> None:
    for resource in resources:
        resource._start_closing()
    for resource in resources:
        resource._finish_closing(deadline)


def _check_synchronous(name: str, callback: object) -> None:
    if inspect.iscoroutinefunction(callback):
        raise TypeError(f"{name} must not be async; use asyncio.run_coroutine_threadsafe in it")
    if inspect.isgeneratorfunction(callback) or inspect.isasyncgenfunction(callback):
        raise TypeError(f"{name} must not be a generator function, whose call runs no code")


def _check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise ValueError(f"{name} is {value} but must be from {minimum} to {maximum}")
