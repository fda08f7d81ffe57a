"""Single HTTP requests over pooled connections, with failover between brokers."""

import copy
import json
import random
import select
import ssl
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from urllib.parse import quote, urlsplit

from ._errors import (
    ERROR_CODES,
    RETRIABLE_CODES,
    ErrorCode,
    IdleSessionError,
    InheritedRequestError,
    NotSentError,
    StaleTicketError,
    TillerError,
    format_error,
    get_refusal,
    mark_unconfirmed,
)
from ._http import Response, encode_request, read_response
from ._messages import JsonObject
from ._process import disconnect_at_fork, get_process_key
from ._threads import start_thread

CLUSTER_HEADER = "Tiller-Cluster-Id"
MAX_REQUEST_BYTES = 32 << 20
CONNECT_TIMEOUT_S = 3.0
# A broker answers within 10 s, and closes a connection that is idle for 120 s.
ATTEMPT_TIMEOUT_S = 12.0
MAX_IDLE_S = 30.0
# Allows a second attempt after a broker that does not answer.
REQUEST_TIMEOUT_S = 15.0
MAX_EXCERPT_BYTES = 200
# The delay doubles at each failback, since a broker can be ready and still fail some requests.
MIN_FAILBACK_DELAY_S = 60.0
MAX_FAILBACK_DELAY_S = 3600.0
# What a status means if a proxy sent it. The proxy may still have forwarded the request.
PROXY_REFUSAL_CODES: dict[int, ErrorCode] = {
    400: "INVALID_REQUEST",
    401: "UNAUTHENTICATED",
    403: "PERMISSION_DENIED",
    404: "UNAVAILABLE",
    413: "TOO_LARGE",
    429: "OVERLOADED",
}

# Is called between a request and its response.
SentListener = Callable[[HTTPConnection], None]


def format_path(*segments: str) -> str:
    for segment in segments:
        if segment in ("", ".", ".."):
            raise TillerError("INVALID_REQUEST", f"{segment!r} cannot be written in a URL path")
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)


class ConnectionPool:
    """The idle connections to one broker. Thread-safe."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None) -> None:
        self.url = url
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"the URL is {url!r} but must be like 'http://localhost:7401'")
        if ssl_context and parts.scheme == "http":
            raise ValueError(f"the URL is {url!r} but ssl_context requires https")
        self.path_prefix = quote(parts.path.rstrip("/"), safe="/%!$&'()*+,;=:@")
        self.host_header = {"Host": _format_authority(parts.hostname, parts.port)}
        self._host, self._port = parts.hostname, parts.port
        self._uses_tls = parts.scheme == "https"
        self._ssl_context = ssl_context
        self._idle: deque[tuple[HTTPConnection, float]] = deque()
        self._closed = False

    def acquire_connection(self, timeout: float) -> HTTPConnection:
        connection = self._take_idle_connection() or self._open_connection(timeout)
        if connection.sock.gettimeout() != timeout:
            connection.sock.settimeout(timeout)
        return connection

    def create_empty_copy(self) -> "ConnectionPool":
        return ConnectionPool(self.url, self._ssl_context)

    def release_connection(self, connection: HTTPConnection) -> None:
        self._idle.append((connection, time.monotonic() + MAX_IDLE_S))
        if self._closed:
            self.close()

    def close(self) -> None:
        """Closes the idle connections, and each of the others once it is released."""
        self._closed = True
        with suppress(IndexError):
            while True:
                self._idle.pop()[0].close()

    def _take_idle_connection(self) -> HTTPConnection | None:
        with suppress(IndexError):
            while True:
                connection, expiry_time = self._idle.pop()
                # An idle connection is readable once its peer has closed it.
                if time.monotonic() < expiry_time and not wait_until_readable(connection, 0):
                    return connection
                connection.close()
        return None

    def _open_connection(self, timeout: float) -> HTTPConnection:
        connection = (
            HTTPSConnection(self._host, self._port or 443, context=self._ssl_context)
            if self._uses_tls
            else HTTPConnection(self._host, self._port or 80)
        )
        connection.timeout = min(timeout, CONNECT_TIMEOUT_S)
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise NotSentError("UNAVAILABLE", f"cannot connect to {self.url}: {error}") from error
        return connection


class Transport:
    """Sends requests to one broker until it fails, and then to the next. Thread-safe.

    It later returns to its first broker, so that restarts leave the clients evenly distributed.
    Only the process that created it may use it: two that share a connection read each other's
    responses. Threads end at a fork, but gevent's greenlets continue in the child.
    """

    def __init__(
        self, urls: Sequence[str], token: str | None, ssl_context: ssl.SSLContext | None
    ) -> None:
        if not urls:
            raise ValueError("urls must name at least one broker")
        self._pools = [ConnectionPool(url.strip(), ssl_context) for url in urls]
        random.shuffle(self._pools)
        self.broker_count = len(self._pools)
        self._pool_index = 0
        self._failback_delay = MIN_FAILBACK_DELAY_S
        self._failback_time = 0.0
        self._ssl_context = ssl_context
        self._process_key = get_process_key()
        self._closed = False
        self._headers = {
            "Content-Type": "application/json",
            "Accept-Encoding": "identity",
            "Tiller-Accepts-Timers": "true",
        }
        if token := (token or "").strip():
            if not (token.isascii() and token.isprintable()):
                raise ValueError("token must consist of printable ASCII characters")
            self._headers["Authorization"] = f"Bearer {token}"

    def export_settings(self) -> JsonObject:
        """Returns the argument of `import_settings`. It lacks the certificate of a TLS client."""
        settings: JsonObject = {"urls": [pool.url for pool in self._pools]}
        if context := self._ssl_context:
            certificates = map(ssl.DER_cert_to_PEM_cert, context.get_ca_certs(binary_form=True))
            settings["tls"] = {
                "authorities": "".join(certificates),
                "check_hostname": context.check_hostname,
                "verify_mode": context.verify_mode,
                "verify_flags": context.verify_flags,
                "minimum_version": context.minimum_version,
            }
        return settings | {"headers": self._headers}

    @staticmethod
    def import_settings(settings: JsonObject) -> "Transport":
        """Returns a transport that equals one of another process."""
        context = None
        if tls := settings.get("tls"):
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            if authorities := tls.pop("authorities"):
                context.load_verify_locations(cadata=authorities)
            for name, value in tls.items():
                setattr(context, name, value)
        transport = Transport(settings["urls"], None, context)
        transport._headers = settings["headers"]
        return transport

    def is_inherited(self) -> bool:
        return self._process_key != get_process_key()

    def reopen_in_child(self) -> "Transport":
        """Returns a transport to the same cluster, and closes the inherited idle descriptors."""
        transport = copy.copy(self)
        transport._process_key = get_process_key()
        transport._pools = [pool.create_empty_copy() for pool in self._pools]
        random.shuffle(transport._pools)
        transport._pool_index = 0
        for pool in self._pools:
            pool.close()
        return transport

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes,
        timeout: float = ATTEMPT_TIMEOUT_S,
        on_sent: SentListener | None = None,
        extra_headers: Mapping[str, str] | None = None,
    ) -> JsonObject:
        """Makes one attempt, and returns the reply or raises TillerError."""
        pool = self._select_pool(0)
        return self._send_with_failover(pool, method, path, body, timeout, on_sent, extra_headers)

    def send_batch(
        self,
        path: str,
        body: bytes,
        count: int,
        timeout: float = ATTEMPT_TIMEOUT_S,
        broker_offset: int = 0,
    ) -> list[JsonObject | TillerError]:
        """Posts `count` operations in one attempt. Returns their results or raises TillerError.

        The request goes to the broker that is `broker_offset` positions after the current one.
        """
        return list(self.send_batch_request(path, body, count, timeout, broker_offset)["results"])

    def send_batch_request(
        self,
        path: str,
        body: bytes,
        count: int,
        timeout: float = ATTEMPT_TIMEOUT_S,
        broker_offset: int = 0,
        on_sent: SentListener | None = None,
    ) -> JsonObject:
        """Does `send_batch`, and returns the whole reply."""
        pool = self._select_pool(broker_offset)
        reply = self._send_with_failover(pool, "POST", path, body, timeout, on_sent)
        results = reply.setdefault("results", [])
        if len(results) != count:
            detail = f"the reply has {len(results)} results but the request had {count} operations"
            raise TillerError("OUTCOME_UNKNOWN", detail)
        for position, result in enumerate(results):
            if "code" in result:
                results[position] = error = TillerError(result["code"], result["detail"])
                self._fail_over(pool, error)
        return reply

    def close(self) -> None:
        self._closed = True
        for pool in self._pools:
            pool.close()

    def _select_pool(self, broker_offset: int) -> ConnectionPool:
        self._check_process()
        if self._pool_index and time.monotonic() >= self._failback_time:
            self._failback_time = time.monotonic() + self._failback_delay
            with suppress(RuntimeError, MemoryError):
                start_thread("failback", self._fail_back)
        return self._pools[(self._pool_index + broker_offset) % self.broker_count]

    def _fail_back(self) -> None:
        """Selects the first broker if it is ready. No request waits for this probe."""
        with suppress(TillerError):
            response = self._fetch_response(
                self._pools[0], "GET", "/readyz", b"", CONNECT_TIMEOUT_S
            )
            if response.status == 200:
                self._pool_index = 0
                self._failback_delay = min(2 * self._failback_delay, MAX_FAILBACK_DELAY_S)

    def _send_with_failover(
        self,
        pool: ConnectionPool,
        method: str,
        path: str,
        body: bytes,
        timeout: float,
        on_sent: SentListener | None = None,
        extra_headers: Mapping[str, str] | None = None,
    ) -> JsonObject:
        if len(body) > MAX_REQUEST_BYTES:
            detail = f"the request has {len(body)} bytes but the limit is {MAX_REQUEST_BYTES}"
            raise NotSentError("TOO_LARGE", detail)
        try:
            response = self._fetch_response(
                pool, method, path, body, timeout, on_sent, extra_headers
            )
            return _parse_reply(pool.url, response.status, response.content)
        except TillerError as error:
            self._fail_over(pool, error)
            raise
        except Exception as error:
            raise TillerError("OUTCOME_UNKNOWN", format_error(error)) from error

    def _check_process(self) -> None:
        if self.is_inherited():
            raise InheritedRequestError()

    def _fail_over(self, pool: ConnectionPool, error: TillerError) -> None:
        """Leaves the broker of `pool` if another broker may avoid `error`."""
        code = get_refusal(error).code
        if code not in RETRIABLE_CODES:
            return
        for index, current_pool in enumerate(self._pools):
            if current_pool is not pool:
                continue
            # Behind a TCP load balancer, only a new connection can reach another broker.
            # New connections would add to an overload.
            if code != "OVERLOADED":
                self._pools[index] = pool.create_empty_copy()
                pool.close()
            if self._pool_index == index:
                if index == 0:
                    self._failback_time = time.monotonic() + self._failback_delay
                self._pool_index = (index + 1) % self.broker_count

    def _fetch_response(
        self,
        pool: ConnectionPool,
        method: str,
        path: str,
        body: bytes,
        timeout: float,
        on_sent: SentListener | None = None,
        extra_headers: Mapping[str, str] | None = None,
    ) -> Response:
        """Returns the response of a broker of this cluster, or raises TillerError."""
        connection = pool.acquire_connection(timeout)
        # Another greenlet can fork while this one acquires the connection.
        self._check_process()
        headers = pool.host_header | self._headers
        if extra_headers:
            headers.update(extra_headers)
        try:
            with disconnect_at_fork(connection.sock), connection.sock.makefile("rb") as stream:
                connection.send(encode_request(method, pool.path_prefix + path, headers, body))
                if on_sent:
                    on_sent(connection)
                response = read_response(stream)
        except (OSError, HTTPException) as error:
            connection.close()
            detail = f"no response from {pool.url}: {error!r}"
            raise TillerError("OUTCOME_UNKNOWN", detail) from error
        # A fork from C runs no hook, so a child can have read a response to its parent.
        self._check_process()
        if self._closed or response.will_close:
            connection.close()
        else:
            pool.release_connection(connection)
        if not (cluster_id := response.headers.get(CLUSTER_HEADER.lower())):
            raise _create_proxy_error(pool.url, response.status, response.content)
        if self._headers.setdefault(CLUSTER_HEADER, cluster_id) != cluster_id:
            raise NotSentError("UNAVAILABLE", f"{pool.url} belongs to another cluster")
        return response


def _format_authority(host: str, port: int | None) -> str:
    name = f"[{host.partition('%')[0]}]" if ":" in host else host.encode("idna").decode()
    return name if port is None else f"{name}:{port}"


def wait_until_readable(connection: HTTPConnection, timeout: float) -> bool:
    # Windows has no poll, and eventlet removes it.
    if not hasattr(select, "poll"):
        return bool(select.select([connection.sock], [], [], timeout)[0])
    poller = select.poll()
    poller.register(connection.sock, select.POLLIN)
    return bool(poller.poll(1000 * timeout))


def _parse_reply(url: str, status: int, content: bytes) -> JsonObject:
    with suppress(ValueError):
        match json.loads(content):
            case dict(reply) if status == 200:
                return reply
            case {"code": "CONFLICT", "detail": str(detail), "ticket": str(ticket)}:
                raise StaleTicketError(detail, ticket)
            case {"code": "SESSION_EXPIRED", "detail": str(detail), "min_idle_ms": int(idle_ms)}:
                raise IdleSessionError(detail, idle_ms / 1000)
            case {"code": code, "detail": str(detail)} if code in ERROR_CODES:
                raise TillerError(code, detail)
    raise _create_proxy_error(url, status, content)


def _create_proxy_error(url: str, status: int, content: bytes) -> TillerError:
    detail = (
        f"{url} answered with status {status} but not with a Tiller reply and its "
        f"{CLUSTER_HEADER} header: {content[:MAX_EXCERPT_BYTES]!r}"
    )
    if code := PROXY_REFUSAL_CODES.get(status):
        return mark_unconfirmed(TillerError(code, detail), "the response is not from a broker")
    return TillerError("OUTCOME_UNKNOWN", detail)
