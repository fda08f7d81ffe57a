"""An HTTP server in the test's process that answers as a broker does."""

import json
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple

TIMEOUT_S = 30.0

JsonObject = dict[str, Any]


class Request(NamedTuple):
    action: str
    """The last segment of the path."""
    path: str
    body: JsonObject
    byte_count: int
    client_port: int
    headers: dict[str, str]


class MockBroker(ThreadingHTTPServer):
    """Accepts every request. A function in `routes` replaces the reply to one action."""

    request_queue_size = 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.requests: list[Request] = []
        self.routes: dict[str, Callable[[Request], JsonObject]] = {}
        self._replies: SimpleQueue[list[JsonObject]] = SimpleQueue()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.socket.close()

    def deliver_keys(self, *keys: str, **fields: object) -> None:
        """Makes one receive return a message of each key. The key is also its lease."""
        self._replies.put([create_delivery(key, **fields) for key in keys])

    def list_bodies(self, action: str) -> list[JsonObject]:
        return [request.body for request in self.requests if request.action == action]

    def list_commits(self) -> list[JsonObject]:
        return [commit for body in self.list_bodies("commits") for commit in body["commits"]]

    def create_reply(self, request: Request) -> JsonObject:
        match request.action:
            case "producers" | "open":
                return {"id": "producer", "epoch": 1, "next_sequence": 1}
            case "receive":
                try:
                    return {"deliveries": self._replies.get(timeout=0.02)}
                except Empty:
                    return {"deliveries": []}
            case "send" | "commits":
                items = request.body.get("messages") or request.body["commits"]
                return {"results": [{"duplicate": False} for _ in items]}
            case "renewals":
                items = request.body["renewals"]
                return {"results": [{"remaining_ms": item["lease_ms"]} for item in items]}
        return {}

    def handle_error(self, *_: object) -> None:
        """A client that has timed out closes its connection."""


class RequestHandler(BaseHTTPRequestHandler):
    server: MockBroker
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        action = self.path.partition("?")[0].rpartition("/")[2]
        body = json.loads(content or "{}")
        headers = dict(self.headers.items())
        request = Request(action, self.path, body, len(content), self.client_address[1], headers)
        self.server.requests.append(request)
        reply = self.server.routes.get(action, self.server.create_reply)(request)
        if "proxy_status" in reply:
            self.send_error(reply["proxy_status"])
            return
        self.send_response(503 if "code" in reply else 200)
        self.send_header("Tiller-Cluster-Id", "mock")
        content = json.dumps(reply).encode()
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST

    def log_message(self, *_: object) -> None:
        pass


def create_delivery(key: str, **fields: object) -> JsonObject:
    defaults = dict(lease_ms=60_000, headers={}, message_id="1", fencing_token=1, attempt=1)
    return defaults | {"key": key, "lease": key} | fields


def create_problem(code: str) -> JsonObject:
    return {"code": code, "detail": "scripted"}


def wait_until(predicate: Callable[[], object], timeout: float = TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise AssertionError(f"the condition was false for {timeout} s")
        time.sleep(0.01)
