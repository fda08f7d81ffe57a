"""A worker with one handler receives in the request of its commit."""

import threading
import unittest
from unittest import mock

import tiller
from mock_broker import TIMEOUT_S, JsonObject, MockBroker, Request, create_problem, wait_until

DELIVERY = dict(lease_ms=60_000, headers={}, message_id="1", fencing_token=1, attempt=1)


def create_reply(key: str) -> JsonObject:
    return {"results": [{"duplicate": False}], "deliveries": [DELIVERY | dict(key=key, lease=key)]}


class NextReceiveTest(unittest.TestCase):
    def setUp(self) -> None:
        self.broker = MockBroker()
        self.addCleanup(self.broker.close)
        self.client = tiller.Client(self.broker.url)
        self.addCleanup(self.client.close, 0)
        self.committed_keys: list[str | None] = []
        self.broker.deliver_keys("first")

    def start_worker(self) -> tiller.Worker:
        def on_commit(message: tiller.Message, error: tiller.TillerError | None) -> None:
            self.committed_keys.append(error.code if error else message.key)

        return self.client.start_worker("queue", lambda *_: None, on_commit=on_commit)

    def list_released_paths(self) -> list[str]:
        return [request.path for request in self.broker.requests if request.action == "release"]

    @mock.patch("tiller._next_receive.DELAYED_REPLY_S", TIMEOUT_S)
    def test_backlog_needs_one_request_per_message(self) -> None:
        keys = ["third", "second"]
        self.broker.routes["commits"] = lambda request: (
            create_reply(keys.pop()) if keys else self.broker.create_reply(request)
        )
        self.start_worker()

        wait_until(lambda: len(self.committed_keys) == 3)
        self.assertCountEqual(self.committed_keys, ["first", "second", "third"])
        actions = [request.action for request in self.broker.requests[:3]]
        self.assertEqual(actions, ["receive", "commits", "commits"])
        self.assertEqual(self.broker.list_bodies("commits")[0]["receive"]["queue"], "queue")

    def test_commit_with_outputs_does_not_wait_for_the_reply_to_the_next_receive(self) -> None:
        answered = threading.Event()
        self.addCleanup(answered.set)

        def answer_receive(request: Request) -> JsonObject:
            if len(self.broker.list_bodies("receive")) > 1:
                answered.wait(2 * TIMEOUT_S)
            return self.broker.create_reply(request)

        self.broker.routes["receive"] = answer_receive
        self.client.start_worker(
            "queue",
            lambda message, transaction: transaction.send("output", message.key, ""),
            on_commit=lambda message, _: self.committed_keys.append(message.key),
        )

        wait_until(lambda: self.committed_keys and len(self.broker.list_bodies("receive")) > 1)
        self.assertEqual(len(self.broker.list_bodies("receive")), 2)
        self.assertNotIn("receive", self.broker.list_bodies("commits")[0])

    def test_refusal_of_the_receive_does_not_fail_the_commit(self) -> None:
        self.broker.routes["commits"] = lambda request: (
            create_problem("INVALID_REQUEST")
            if "receive" in request.body
            else self.broker.create_reply(request)
        )
        self.start_worker()

        wait_until(lambda: self.committed_keys)
        self.assertEqual(self.committed_keys, ["first"])
        self.assertEqual(self.broker.list_bodies("nack"), [])

    def test_slow_reply_blocks_no_other_key_and_its_delivery_is_released(self) -> None:
        answered = threading.Event()
        self.addCleanup(answered.set)

        def answer_commits(request: Request) -> JsonObject:
            if request.body["commits"][0]["lease"] != "first":
                return self.broker.create_reply(request)
            answered.wait(TIMEOUT_S)
            return create_reply("late")

        self.broker.routes["commits"] = answer_commits
        self.broker.deliver_keys("other")
        self.start_worker()
        wait_until(lambda: self.committed_keys)
        answered.set()

        wait_until(lambda: len(self.committed_keys) == 2)
        self.assertEqual(self.committed_keys, ["other", "first"])
        self.assertEqual(self.list_released_paths(), ["/v1/leases/late/release"])

    @mock.patch("tiller._next_receive.DELAYED_REPLY_S", TIMEOUT_S)
    def test_delivery_that_arrives_during_a_close_is_released(self) -> None:
        started = threading.Event()

        def answer_commits(_: Request) -> JsonObject:
            started.wait(TIMEOUT_S)
            worker.stop()
            return create_reply("next")

        self.broker.routes["commits"] = answer_commits
        worker = self.start_worker()
        started.set()
        wait_until(lambda: self.committed_keys)
        worker.close()

        self.assertEqual(self.committed_keys, ["first"])
        self.assertEqual(self.list_released_paths(), ["/v1/leases/next/release"])
