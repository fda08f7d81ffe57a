"""The choice of a broker and of a connection after a failure."""

import select
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import tiller
from mock_broker import TIMEOUT_S, JsonObject, MockBroker, Request, create_problem, wait_until
from tiller._transport import Transport


class FailoverTest(unittest.TestCase):
    def start_brokers(self, broker_count: int) -> list[MockBroker]:
        """Returns them in the order in which `self.transport` uses them."""
        brokers = [MockBroker() for _ in range(broker_count)]
        for broker in brokers:
            self.addCleanup(broker.close)
        with mock.patch("random.shuffle"):
            self.transport = Transport([broker.url for broker in brokers], None, None)
        self.addCleanup(self.transport.close)
        return brokers

    def send_request(self, action: str, timeout: float = TIMEOUT_S) -> JsonObject:
        return self.transport.send_request("POST", f"/{action}", b"", timeout)

    def open_connections(self, broker: MockBroker, connection_count: int) -> set[int]:
        """Returns the client's ports."""
        barrier = threading.Barrier(connection_count, timeout=TIMEOUT_S)
        broker.routes["join"] = lambda _: {"index": barrier.wait()}
        with ThreadPoolExecutor(connection_count) as executor:
            list(executor.map(self.send_request, ["join"] * connection_count))
        return {request.client_port for request in broker.requests}

    def test_timeout_replaces_the_idle_connections(self) -> None:
        [broker] = self.start_brokers(1)
        old_ports = self.open_connections(broker, 3)
        resumed = threading.Event()
        self.addCleanup(resumed.set)
        broker.routes["hang"] = lambda _: {"resumed": resumed.wait()}

        self.assertRaises(tiller.TillerError, self.send_request, "hang", 0.05)
        self.send_request("retry")

        [retry] = [request for request in broker.requests if request.action == "retry"]
        self.assertNotIn(retry.client_port, old_ports)

    def test_unavailable_result_replaces_a_connection_that_is_in_use(self) -> None:
        [broker] = self.start_brokers(1)
        broker.routes["commits"] = lambda _: {"results": [create_problem("UNAVAILABLE")]}

        def fail_another_request(_: Request) -> JsonObject:
            self.transport.send_batch("/commits", b"", 1)
            return {}

        broker.routes["slow"] = fail_another_request
        self.send_request("slow")
        self.send_request("retry")

        self.assertEqual(len({request.client_port for request in broker.requests}), 3)

    def test_overload_opens_no_connection(self) -> None:
        [broker] = self.start_brokers(1)
        broker.routes["send"] = lambda _: create_problem("OVERLOADED")

        for _ in range(2):
            self.assertRaises(tiller.TillerError, self.send_request, "send")

        self.assertEqual(len({request.client_port for request in broker.requests}), 1)

    @mock.patch("tiller._transport.MIN_FAILBACK_DELAY_S", 0.01)
    def test_returns_to_the_first_broker_once_it_is_ready(self) -> None:
        first, _ = self.start_brokers(2)
        first.routes["read"] = first.routes["readyz"] = lambda _: create_problem("UNAVAILABLE")
        self.assertRaises(tiller.TillerError, self.send_request, "read")

        wait_until(lambda: self.send_request("read") or len(first.list_bodies("readyz")) >= 2)
        self.assertEqual(len(first.list_bodies("read")), 1)

        first.routes.clear()
        wait_until(lambda: self.send_request("read") or len(first.list_bodies("read")) >= 2)

    def test_works_without_poll_as_under_eventlet(self) -> None:
        [broker] = self.start_brokers(1)
        with mock.patch("tiller._transport.select", mock.Mock(["select"], select=select.select)):
            self.send_request("first")
            self.send_request("second")
            self.transport.close()

        self.assertEqual(len({request.client_port for request in broker.requests}), 1)
