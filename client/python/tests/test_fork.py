"""A client that a child process inherits through fork."""

import multiprocessing
import os
import subprocess
import sys
import unittest
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from http.client import HTTPConnection
from itertools import count
from typing import Any
from unittest import mock

import tiller
from tiller import _process
from mock_broker import TIMEOUT_S, MockBroker, wait_until

# The hook is registered before the import, so it runs before those of the client.
EARLY_HOOK_SCRIPT = """
import os, socket, sys

def connect_in_child():
    global producer, sender, receiver, request
    producer = tiller.Client(sys.argv[1]).open_named_producer("name")
    sender, receiver = socket.socketpair()
    request = tiller._process.disconnect_at_fork(sender)
    request.__enter__()

os.register_at_fork(after_in_child=connect_in_child)
import tiller

if child_id := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]))
producer.send("queue", "key", "child").result()
sender.sendall(b".")
os._exit(0)
"""


class ForkTest(unittest.TestCase):
    def setUp(self) -> None:
        self.broker = MockBroker()
        self.addCleanup(self.broker.close)
        self.client = tiller.Client(self.broker.url)
        self.addCleanup(self.client.close, 0)

    def run_in_children(self, *targets: Callable[[], None]) -> None:
        children = [multiprocessing.get_context("fork").Process(target=t) for t in targets]
        for child in children:
            child.start()
            self.addCleanup(child.kill)
        for child in children:
            child.join(TIMEOUT_S)
            self.assertEqual(child.exitcode, 0)

    def is_own_connection(self, connection: HTTPConnection) -> bool:
        """The closed client of an earlier test may still be closing its session."""
        return connection.port == self.broker.server_port

    def check_fork_during_read(self, method_name: str) -> None:
        """Forks after a method of the connection, so that both processes continue one call.

        The greenlets of gevent do the same. The child runs first.
        """
        self.broker.routes["state"] = lambda request: {"state": "value"}
        method = getattr(HTTPConnection, method_name)
        parent_id = os.getpid()
        child_statuses: list[int] = []

        def call_and_fork(connection: HTTPConnection, *arguments: object) -> None:
            method(connection, *arguments)
            if not self.is_own_connection(connection):
                return
            if os.getpid() == parent_id and not child_statuses and (child_id := os.fork()):
                child_statuses.append(os.waitpid(child_id, 0)[1])

        state = None
        try:
            with mock.patch.object(HTTPConnection, method_name, call_and_fork):
                state = self.client.read_state("queue", "key")
        finally:
            if os.getpid() != parent_id:
                os._exit(0 if state is None else 1)

        self.assertEqual(child_statuses, [0])
        self.assertEqual(state, b"value")
        self.assertEqual(len(self.broker.list_bodies("state")), 1)

    def test_child_with_the_process_id_of_an_ancestor_gets_its_own_value(self) -> None:
        local = _process.ProcessLocal(1, lambda value: value + 1)

        with mock.patch.object(os, "getpid", return_value=os.getpid()):
            child_id = os.fork()
            if child_id == 0:
                os._exit(local.get_value())

        self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]), 2)

    def test_client_from_an_earlier_fork_hook_belongs_to_the_child(self) -> None:
        command = [sys.executable, "-B", "-c", EARLY_HOOK_SCRIPT, self.broker.url]

        result = subprocess.run(command, capture_output=True, text=True, check=False)

        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(len(self.broker.list_bodies("send")), 1)

    def test_call_that_continues_in_a_child_does_not_send_the_parents_request(self) -> None:
        self.check_fork_during_read("connect")

    def test_call_that_continues_in_a_child_does_not_read_the_parents_response(self) -> None:
        self.check_fork_during_read("send")

    def test_call_that_continues_after_a_fork_without_hooks_returns_no_response(self) -> None:
        self.broker.routes["state"] = lambda request: {"state": "value"}
        send = HTTPConnection.send
        parent_id = os.getpid()
        child_statuses: list[int] = []

        def send_and_fork(connection: HTTPConnection, request: bytes) -> None:
            send(connection, request)
            if not self.is_own_connection(connection):
                return
            _process._active_sockets.clear()  # As in a fork from C, the hook then does nothing.
            if child_id := os.fork():
                child_statuses.append(os.waitpid(child_id, 0)[1])
                send(connection, request)  # The child has read the first response.

        state = None
        try:
            with mock.patch.object(HTTPConnection, "send", send_and_fork):
                state = self.client.read_state("queue", "key")
        finally:
            if os.getpid() != parent_id:
                os._exit(0 if state is None else 1)

        self.assertEqual(child_statuses, [0])

    def check_outcome_in_child(self, start_send: Callable[[], Future[Any]]) -> None:
        """Forks in the sending thread after it connects, so that both processes continue a send."""
        connect = HTTPConnection.connect
        parent_id = os.getpid()
        child_statuses: list[int] = []
        futures: list[Future[Any]] = []

        def exit_child(future: Future[Any]) -> None:
            if os.getpid() != parent_id:
                os._exit(0 if getattr(future.exception(), "code", "") == "OUTCOME_UNKNOWN" else 1)

        def connect_and_fork(connection: HTTPConnection) -> None:
            connect(connection)
            if not self.is_own_connection(connection):
                return
            wait_until(lambda: len(futures) > 0)
            if os.getpid() == parent_id and not child_statuses and (child_id := os.fork()):
                child_statuses.append(os.waitpid(child_id, 0)[1])

        with mock.patch.object(HTTPConnection, "connect", connect_and_fork):
            future = start_send()
            future.add_done_callback(exit_child)
            futures.append(future)
            # A wait on the future takes its lock, which the child must not inherit as held.
            wait_until(lambda: child_statuses)
            future.result(TIMEOUT_S)

        self.assertEqual(child_statuses, [0])

    def test_pending_send_of_the_parent_has_an_unknown_outcome_in_a_child(self) -> None:
        producer = self.client.open_producer()
        self.check_outcome_in_child(partial(producer.send, "queue", "key", "body"))

    def test_pending_send_of_an_open_session_has_an_unknown_outcome_in_a_child(self) -> None:
        producer = self.client.open_producer()
        producer.send("queue", "key", "first").result(TIMEOUT_S)
        for pool in self.client._resources.transport._pools:
            pool.close()
        self.check_outcome_in_child(partial(producer.send, "queue", "key", "second"))

    def test_idempotent_send_of_the_parent_has_an_unknown_outcome_in_a_child(self) -> None:
        self.broker.routes["messages"] = lambda _: {"message_id": "1-1", "duplicate": False}
        send = partial(self.client.send_idempotent, "queue", "key", "body", idempotency_key="1")
        with ThreadPoolExecutor(1) as executor:
            self.check_outcome_in_child(partial(executor.submit, send))

    def test_each_child_reads_the_state_of_its_own_key(self) -> None:
        self.broker.routes["state"] = lambda request: {"state": request.path.split("/")[-2]}

        def read_states(key: str) -> None:
            for _ in range(50):
                self.assertEqual(self.client.read_state("queue", key), key.encode())

        read_states("parent")
        self.run_in_children(*(partial(read_states, f"child-{index}") for index in range(4)))
        read_states("parent")

    def test_anonymous_producer_has_a_session_in_each_process(self) -> None:
        ids = count(1)
        session = {"epoch": 1, "next_sequence": 1}
        self.broker.routes["producers"] = lambda _: session | {"id": f"session-{next(ids)}"}
        producer = self.client.open_producer()
        producer.send("queue", "key", "parent").result(TIMEOUT_S)

        def send_and_close() -> None:
            future = producer.send("queue", "key", "child")
            producer.flush(TIMEOUT_S)
            future.result(0)
            self.client.close()

        self.run_in_children(send_and_close)
        producer.send("queue", "key", "parent").result(TIMEOUT_S)

        requests = [
            (request.path.split("/")[-2], request.action, request.body.get("first_sequence"))
            for request in self.broker.requests
            if request.action != "producers"
        ]
        expected = [
            ("session-1", "send", 1),
            ("session-2", "send", 1),
            ("session-2", "close", None),
            ("session-1", "send", 2),
        ]
        self.assertEqual(requests, expected)

    def test_closed_producer_stays_closed_in_a_child(self) -> None:
        producer = self.client.open_producer()
        producer.close()

        def send_message() -> None:
            with self.assertRaisesRegex(tiller.TillerError, "closed"):
                producer.send("queue", "key", "child").result(0)

        self.run_in_children(send_message)

    def test_named_producer_raises_in_a_child_and_continues_in_the_parent(self) -> None:
        producer = self.client.open_named_producer("name")

        def send_and_close() -> None:
            with self.assertRaisesRegex(RuntimeError, "open_named_producer"):
                producer.send("queue", "key", "child")
            producer.close(2 * TIMEOUT_S)

        self.run_in_children(send_and_close)
        producer.send("queue", "key", "parent").result(TIMEOUT_S)

        self.assertEqual([body["first_sequence"] for body in self.broker.list_bodies("send")], [1])

    def test_child_leaves_the_parents_worker_running_and_can_start_its_own(self) -> None:
        worker = self.client.start_worker("queue", lambda message, transaction: None)

        def restart_worker() -> None:
            worker.close(2 * TIMEOUT_S)
            self.client.start_worker("child", lambda message, transaction: None)
            self.client.close(2 * TIMEOUT_S)

        self.run_in_children(restart_worker)
        self.broker.deliver_keys("key")

        wait_until(self.broker.list_commits)
