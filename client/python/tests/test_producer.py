"""Producers against a mock broker. ConformanceTest.java has the tests with a cluster."""

import asyncio
import logging
import sys
import threading
import time
import unittest
from unittest import mock

import tiller
from mock_broker import TIMEOUT_S, JsonObject, MockBroker, Request, create_problem, wait_until

logging.getLogger("tiller").addHandler(logging.NullHandler())


class ProducerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.broker = MockBroker()
        self.addCleanup(self.broker.close)
        self.client = tiller.Client(self.broker.url)
        self.addCleanup(self.client.close, 0)

    def block_action(self, action: str) -> threading.Event:
        """Delays the replies to `action` until the returned event is set."""
        released = threading.Event()

        def answer_request(request: Request) -> JsonObject:
            released.wait(TIMEOUT_S)
            return self.broker.create_reply(request)

        self.broker.routes[action] = answer_request
        return released

    def stop_batching_clock(self) -> None:
        """A stall then neither divides a batch nor expires it before its first request."""
        now = time.monotonic()
        self.enterContext(mock.patch("tiller._producer.time", monotonic=lambda: now))

    @unittest.expectedFailure
    def test_close_in_a_coroutine_runs_the_loop_while_a_send_waits(self) -> None:
        released = self.block_action("send")
        self.addCleanup(released.set)

        async def close_producer() -> None:
            producer = self.client.open_producer()
            producer.send("queue", "key", "body")
            asyncio.get_running_loop().call_soon(released.set)
            producer.close(0.5)
            self.assertTrue(released.is_set())

        asyncio.run(close_producer())

    def test_open_and_queue_change_carry_the_last_ticket(self) -> None:
        def answer_request(request: Request) -> JsonObject:
            ticket = request.path.partition("?ticket=")[2]
            if ticket == "aaa":
                return {"id": "name~1", "epoch": 1, "next_sequence": 1}
            return create_problem("CONFLICT") | {"ticket": ticket + "a"}

        self.broker.routes["open"] = self.broker.routes["queue"] = answer_request
        self.client.open_named_producer("name")
        self.client.put_queue("queue")

        tickets = [request.path.partition("?ticket=")[2] for request in self.broker.requests]
        self.assertEqual(tickets, ["", "a", "aa", "aaa"] * 2)

    def test_named_producer_sends_under_the_id_of_its_open(self) -> None:
        self.broker.routes["open"] = lambda _: {"id": "name~1", "epoch": 1, "next_sequence": 1}

        self.client.open_named_producer("name").send("queue", "key", "body").result(TIMEOUT_S)

        self.assertEqual(self.broker.requests[-1].path, "/v1/producers/name~1/send")

    def test_producer_continues_after_a_callback_exits(self) -> None:
        producer = self.client.open_producer()
        released = self.block_action("send")
        producer.send("queue", "key", "first").add_done_callback(lambda _: sys.exit(1))
        released.set()
        producer.flush(TIMEOUT_S)

        self.assertIsNone(producer.send("queue", "key", "second").exception(TIMEOUT_S))

    def test_named_producer_stops_at_an_unprintable_exception(self) -> None:
        class UnprintableError(Exception):
            def __str__(self) -> str:
                raise AttributeError

            __repr__ = __str__

        trace_context = mock.Mock(side_effect=[UnprintableError(), {}])
        with tiller.Client(self.broker.url, trace_context=trace_context) as client:
            producer = client.open_named_producer("name")
            self.assertRaises(Exception, producer.send, "queue", "key", "first")

            error = producer.send("queue", "key", "second").exception(TIMEOUT_S)

        self.assertRegex(str(error), "^SESSION_EXPIRED")

    def test_open_and_send_share_the_send_timeout(self) -> None:
        self.stop_batching_clock()
        self.broker.routes["send"] = lambda _: create_problem("OVERLOADED")
        released = self.block_action("producers")
        with tiller.Client(self.broker.url, send_timeout=1) as client:
            future = client.open_producer().send("queue", "key", "body")
            time.sleep(1.1)
            released.set()

            self.assertRegex(str(future.exception(TIMEOUT_S)), "^OVERLOADED")
        self.assertEqual(len(self.broker.list_bodies("send")), 1)

    def test_refused_queue_neither_reorders_nor_slows_the_topics_of_its_key(self) -> None:
        self.stop_batching_clock()
        stored_bodies = []

        def answer_send(request: Request) -> JsonObject:
            messages = request.body["messages"]
            if any(message.get("queue") == "absent" for message in messages):
                return create_problem("QUEUE_NOT_FOUND")
            stored_bodies.extend(message["body"] for message in messages)
            return self.broker.create_reply(request)

        self.broker.routes["send"] = answer_send
        released = self.block_action("producers")
        producer = self.client.open_producer()
        destinations = (tiller.Topic("first"), tiller.Topic("second"), "absent")
        for index in range(300):
            producer.send(destinations[index % 3], "key", str(index))
        released.set()

        producer.flush(TIMEOUT_S)

        self.assertEqual(stored_bodies, [str(index) for index in range(300) if index % 3 != 2])
        self.assertLess(len(self.broker.list_bodies("send")), 50)

    def test_flush_waits_for_all_queues_of_a_refused_batch(self) -> None:
        def answer_send(request: Request) -> JsonObject:
            queues = {message["queue"] for message in request.body["messages"]}
            time.sleep(0.2 if queues == {"absent"} else 0)
            is_refused = "absent" in queues
            return create_problem("QUEUE_NOT_FOUND") if is_refused else create_reply(request)

        create_reply = self.broker.create_reply
        self.broker.routes["send"] = answer_send
        released = self.block_action("producers")
        producer = self.client.open_producer()
        producer.send("queue", "key", "a batch of its own")
        wait_until(lambda: self.broker.requests)
        futures = [producer.send(queue, "key", "") for queue in ("queue", "absent", "queue")]
        released.set()

        producer.flush(TIMEOUT_S)

        self.assertEqual([future.exception(0) is None for future in futures], [True, False, True])

    def test_close_in_a_signal_handler_saves_the_pending_sends(self) -> None:
        producer = self.client.open_producer()
        released = self.block_action("send")
        futures = [producer.send("queue", "key", "in flight")]
        wait_until(lambda: self.broker.list_bodies("send"))
        futures.append(producer.send("queue", "key", "waiting"))

        def close_as_signal_handler() -> float:
            patch.stop()
            released.set()
            producer.close(10)
            return time.monotonic()

        # A send reads the clock while it holds the producer's lock.
        patch = mock.patch("tiller._producer.time", monotonic=close_as_signal_handler)
        patch.start()
        interrupted = producer.send("queue", "key", "interrupted")

        self.assertEqual([future.exception(0) for future in futures], [None, None])
        self.assertRegex(str(interrupted.exception(0)), "^UNAVAILABLE")

    def test_batches_stay_small_on_a_slow_link(self) -> None:
        def upload_slowly(request: Request) -> JsonObject:
            time.sleep(min(request.byte_count / 125_000, 3))
            return self.broker.create_reply(request)

        self.broker.routes["send"] = upload_slowly
        released = self.block_action("producers")
        producer = self.client.open_producer()
        for _ in range(600):
            producer.send("queue", "key", "x" * 1000)
        released.set()
        producer.flush(TIMEOUT_S)

        self.assertLess(max(request.byte_count for request in self.broker.requests), 300_000)

    def test_text_grows_by_at_most_a_third(self) -> None:
        producer = self.client.open_producer()
        for character in "Ж\0🚢":
            body = character * 100_000
            producer.send("queue", "key", body).result(TIMEOUT_S)

            self.assertLess(self.broker.requests[-1].byte_count, len(body.encode()) * 1.34)

    def test_unpaired_surrogate_is_refused(self) -> None:
        producer = self.client.open_producer()
        for key, body in (("\ud83d", ""), ("key", "truck \ud83d")):
            error = producer.send("queue", key, body).exception(TIMEOUT_S)

            self.assertRegex(str(error), "^INVALID_REQUEST")

    def test_send_is_unknown_if_its_session_can_have_expired_after_a_copy(self) -> None:
        expired = create_problem("SESSION_EXPIRED") | {"min_idle_ms": 10}
        self.broker.routes["close"] = lambda _: expired
        for problem in (expired, create_problem("PERMISSION_DENIED")):
            self.broker.routes.pop("send", None)
            producer = self.client.open_producer()
            producer.send("queue", "key", "first").result(TIMEOUT_S)
            self.broker.routes["send"] = lambda _: time.sleep(0.01) or problem

            error = producer.send("queue", "key", "second").exception(TIMEOUT_S)

            self.assertRegex(str(error), "^OUTCOME_UNKNOWN")
        self.assertEqual(len(self.broker.list_bodies("send")), 4)

    def test_refusal_is_unknown_if_the_token_cannot_close_the_session(self) -> None:
        problem = create_problem("UNAUTHENTICATED")
        self.broker.routes["send"] = self.broker.routes["close"] = lambda _: problem
        for producer in (self.client.open_producer(), self.client.open_named_producer("name")):
            error = producer.send("queue", "key", "body").exception(TIMEOUT_S)

            self.assertRegex(str(error), "^OUTCOME_UNKNOWN.*UNAUTHENTICATED")
