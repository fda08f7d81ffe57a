"""Workers against a mock broker. ConformanceTest.java has the tests with a cluster."""

import asyncio
import logging
import signal
import threading
import time
import unittest
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import Future
from functools import partial
from unittest import mock

import tiller
from mock_broker import (
    TIMEOUT_S,
    JsonObject,
    MockBroker,
    Request,
    create_delivery,
    create_problem,
    wait_until,
)

logging.getLogger("tiller").addHandler(logging.NullHandler())


def yield_synchronously(*_: object) -> Iterator[None]:
    yield


async def yield_asynchronously(*_: object) -> AsyncIterator[None]:
    yield


class WorkerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.broker = MockBroker()
        self.addCleanup(self.broker.close)
        self.client = tiller.Client(self.broker.url)
        self.addCleanup(self.client.close, 0)
        self.handled_keys: list[str | None] = []
        self.released = threading.Event()
        self.addCleanup(self.released.set)

    def handle_message(self, message: tiller.Message, _: tiller.Transaction) -> None:
        """Blocks if the key starts with "blocked"."""
        self.handled_keys.append(message.key)
        if str(message.key).startswith("blocked"):
            self.released.wait(2 * TIMEOUT_S)

    def count_requests(self, action_prefix: str, lease: str) -> int:
        return sum(
            request.action.startswith(action_prefix) and lease in f"{request.path} {request.body}"
            for request in self.broker.requests
        )

    async def start_asyncio_job(self) -> None:
        """Returns while a handler waits for a coroutine, as in the manual."""
        loop = asyncio.get_running_loop()
        started = asyncio.Event()

        async def run_job() -> None:
            started.set()
            await asyncio.sleep(0.2)

        self.client.start_worker(
            "queue", lambda *_: asyncio.run_coroutine_threadsafe(run_job(), loop).result()
        )
        self.broker.deliver_keys("key")
        await started.wait()

    def test_frozen_application_is_not_started_as_a_renewal_process(self) -> None:
        keys = [f"blocked-{index}" for index in range(16)]
        self.broker.deliver_keys(*keys, lease_ms=2000)

        with mock.patch("sys.frozen", True, create=True), self.assertLogs("tiller") as logs:
            self.client.start_worker("queue", self.handle_message, concurrency=len(keys))
            wait_until(lambda: len(self.handled_keys) == len(keys))

        # The closed clients of earlier tests may still log.
        self.assertIn("The renewal process cannot run", "".join(logs.output))

    def test_close_in_a_coroutine_lets_handlers_use_the_loop(self) -> None:
        async def close_during_job() -> None:
            await self.start_asyncio_job()
            # The outer iteration of the loop still expects these callbacks after the close.
            other_tasks = asyncio.gather(*(asyncio.sleep(0) for _ in range(10)))
            await asyncio.sleep(0)
            with self.client:
                pass
            self.assertEqual(len(self.broker.list_commits()), 1)
            await other_tasks

        asyncio.run(close_during_job())

    def test_async_with_lets_handlers_use_the_loop(self) -> None:
        async def close_during_job() -> None:
            async with self.client:
                await self.start_asyncio_job()
            self.assertEqual(len(self.broker.list_commits()), 1)

        asyncio.run(close_during_job())

    def test_commit_is_retried_after_refusals_of_a_proxy(self) -> None:
        statuses = [400, 401, 403]
        self.broker.routes["commits"] = lambda request: (
            {"proxy_status": statuses.pop()} if statuses else self.broker.create_reply(request)
        )
        on_commit = mock.Mock()
        self.client.start_worker("queue", self.handle_message, on_commit=on_commit)
        self.broker.deliver_keys("key")

        wait_until(lambda: on_commit.call_args)
        self.assertIsNone(on_commit.call_args.args[1])
        self.assertEqual(self.broker.list_bodies("nack"), [])

    def test_commit_that_a_proxy_refuses_until_its_timeout_is_nacked(self) -> None:
        self.broker.routes["commits"] = lambda _: {"proxy_status": 403}
        client = tiller.Client(self.broker.url, send_timeout=0.2)
        self.addCleanup(client.close, 0)
        client.start_worker("queue", self.handle_message)
        self.broker.deliver_keys("key")

        wait_until(lambda: self.broker.list_bodies("nack"))
        self.assertIn("status 403", self.broker.list_bodies("nack")[0]["error"])

    def test_commit_that_is_too_large_for_a_proxy_is_nacked_without_a_retry(self) -> None:
        self.broker.routes["commits"] = lambda _: {"proxy_status": 413}
        self.client.start_worker("queue", self.handle_message)
        self.broker.deliver_keys("key")

        wait_until(lambda: self.broker.list_bodies("nack"))
        self.assertEqual(len(self.broker.list_commits()), 1)

    def test_generator_function_is_refused(self) -> None:
        for handler in (yield_synchronously, yield_asynchronously):
            self.assertRaisesRegex(TypeError, "generator", self.client.start_worker, "q", handler)

    def test_callback_whose_call_runs_no_code_is_refused(self) -> None:
        start_worker = partial(self.client.start_worker, "queue", self.handle_message)
        create_client = partial(tiller.Client, self.broker.url)
        for function, name in (
            (start_worker, "on_commit"),
            (start_worker, "on_error"),
            (create_client, "trace_context"),
        ):
            for callback in (asyncio.sleep, yield_synchronously, yield_asynchronously):
                with self.subTest(name=name, callback=callback):
                    self.assertRaisesRegex(TypeError, name, function, **{name: callback})

    def test_listener_that_returns_a_generator_is_logged(self) -> None:
        with self.assertLogs("tiller") as logs:
            self.client.start_worker(
                "queue", self.handle_message, on_commit=lambda *_: yield_asynchronously()
            )
            self.broker.deliver_keys("key")
            wait_until(lambda: "instead of doing its work" in "".join(logs.output))

    def test_wait_for_shutdown_in_a_coroutine_lets_handlers_use_the_loop(self) -> None:
        def close_after_commit() -> None:
            try:
                wait_until(self.broker.list_commits)
            finally:
                self.client.close(0)

        async def wait_during_job() -> None:
            await self.start_asyncio_job()
            threading.Thread(target=close_after_commit).start()
            self.client.wait_for_shutdown()
            self.assertEqual(len(self.broker.list_commits()), 1)

        asyncio.run(wait_during_job())

    def test_sigterm_ends_wait_for_shutdown_and_no_other_task(self) -> None:
        async def receive_signal() -> None:
            signal.raise_signal(signal.SIGTERM)

        async def wait_beside_task() -> None:
            task = asyncio.create_task(receive_signal())
            self.client.wait_for_shutdown()
            self.assertFalse(task.cancel(), "wait_for_shutdown returned before the signal")
            await task

        # Without this timer, a blocked loop would make the test hang.
        timer = threading.Timer(TIMEOUT_S, self.client.close, [0])
        timer.start()
        self.addCleanup(timer.cancel)
        asyncio.run(wait_beside_task())

    def test_returned_generator_is_nacked(self) -> None:
        handler = mock.Mock(return_value=yield_asynchronously())
        self.client.start_worker("queue", handler)
        self.broker.deliver_keys("key")

        wait_until(lambda: self.broker.list_bodies("nack") or self.broker.list_commits())
        self.assertEqual(self.broker.list_commits(), [])

    def test_returned_future_is_nacked_unless_it_has_succeeded(self) -> None:
        futures = {key: Future() for key in ("pending", "cancelled", "failed", "succeeded")}
        futures["cancelled"].cancel()
        futures["failed"].set_exception(ValueError())
        futures["succeeded"].set_result(None)
        self.client.start_worker("queue", lambda message, _: futures[message.key], concurrency=4)
        self.broker.deliver_keys(*futures)

        wait_until(lambda: len(self.broker.list_bodies("nack") + self.broker.list_commits()) == 4)
        self.assertEqual([commit["lease"] for commit in self.broker.list_commits()], ["succeeded"])

    def test_unprintable_exception_is_nacked_and_frees_its_slot(self) -> None:
        class UnprintableValue:
            def __repr__(self) -> str:
                raise AttributeError

        self.client.start_worker(
            "queue", mock.Mock(side_effect=[KeyError(UnprintableValue()), None])
        )
        self.broker.deliver_keys("failing")
        self.broker.deliver_keys("next")

        wait_until(lambda: self.broker.list_bodies("nack") and self.broker.list_commits())
        self.assertIn("KeyError", self.broker.list_bodies("nack")[0]["error"])

    def test_worker_continues_and_recovers_its_concurrency_after_a_thread_limit(self) -> None:
        errors: list[BaseException] = []

        def handle_after_error(message: tiller.Message, transaction: tiller.Transaction) -> None:
            wait_until(lambda: errors)  # An idle first thread would make a second one needless.
            self.handle_message(message, transaction)

        self.client.start_worker(
            "queue", handle_after_error, concurrency=8, on_error=lambda e, _: errors.append(e)
        )
        start_thread = threading.Thread.start

        def start_unless_in_client(thread: threading.Thread) -> None:
            if thread.name.startswith("tiller"):
                raise RuntimeError("can't start new thread")
            start_thread(thread)

        with mock.patch.object(threading.Thread, "start", start_unless_in_client):
            self.broker.deliver_keys("a", "b", "c", "d")
            wait_until(lambda: len(self.broker.list_commits()) == 4)
        self.broker.deliver_keys(*(f"blocked-{index}" for index in range(4)))

        wait_until(lambda: len(self.handled_keys) == 8)
        self.assertEqual(str(errors[0]), "can't start new thread")

    def test_no_handler_starts_on_a_lease_that_expired_before_its_reply_was_read(self) -> None:
        def delay_deliveries(request: Request) -> JsonObject:
            reply = self.broker.create_reply(request)
            time.sleep(1.1 if reply["deliveries"] else 0)
            return reply

        self.broker.routes["receive"] = delay_deliveries
        self.broker.routes["renewals"] = lambda _: {"results": [create_problem("LEASE_EXPIRED")]}
        self.broker.deliver_keys("expired", lease_ms=1000)
        self.broker.deliver_keys("live")
        self.client.start_worker("queue", self.handle_message)

        wait_until(lambda: "live" in self.handled_keys)
        self.assertEqual(self.handled_keys, ["live"])

    def test_isolated_attempt_is_confirmed_only_when_its_handler_starts(self) -> None:
        events: list[object] = []

        def record_renewal(request: Request) -> JsonObject:
            events.append(list(self.handled_keys))
            return self.broker.create_reply(request)

        self.broker.routes["renewals"] = record_renewal
        self.broker.deliver_keys("earlier")
        self.broker.deliver_keys("last", isolated=True)
        self.client.start_worker("queue", self.handle_message, concurrency=2)

        wait_until(lambda: "last" in self.handled_keys)
        self.assertEqual(events, [["earlier"]])
        self.assertTrue(self.broker.list_bodies("receive")[0]["confirms_isolation"])

    def test_isolated_attempt_runs_apart_from_the_clients_other_workers(self) -> None:
        running_keys: set[str | None] = set()
        overlaps: list[set[str | None]] = []
        deliveries = {
            "first": [{"key": "earlier"}, {"key": "later"}],
            "second": [{"key": "last", "isolated": True}],
        }
        predecessors = {"earlier": [], "last": ["earlier"], "later": ["earlier", "last"]}

        def deliver_in_order(request: Request) -> JsonObject:
            waiting = deliveries[request.path.split("/")[-2]]
            if waiting and predecessors[waiting[0]["key"]] == self.handled_keys:
                return {"deliveries": [create_delivery(**waiting.pop(0))]}
            return self.broker.create_reply(request)

        def handle_slowly(message: tiller.Message, _: tiller.Transaction) -> None:
            overlaps.append(set(running_keys))
            running_keys.add(message.key)
            self.handled_keys.append(message.key)
            time.sleep(0.3)
            running_keys.remove(message.key)

        self.broker.routes["receive"] = deliver_in_order
        for queue in deliveries:
            self.client.start_worker(queue, handle_slowly, concurrency=2)

        wait_until(lambda: len(overlaps) == 3)
        self.assertEqual(overlaps, [set()] * 3)

    def test_leases_are_published_before_the_handlers_of_a_fast_worker_start(self) -> None:
        renewer = self.client._resources.backup_renewer
        worker = self.client.start_worker("queue", self.handle_message, concurrency=2)
        worker._message_cost = 0.01

        with mock.patch.object(renewer, "publish_leases") as publish_leases:
            self.broker.deliver_keys("key")
            wait_until(lambda: self.handled_keys)

        publish_leases.assert_called()

    def test_unanswered_renewals_delay_no_other_renewal(self) -> None:
        def answer_healthy_shard(request: Request) -> JsonObject:
            if "unavailable" in f"{request.path} {request.body}":
                self.released.wait(2 * TIMEOUT_S)
            return self.broker.create_reply(request)

        self.broker.routes |= dict.fromkeys(("renew", "renewals"), answer_healthy_shard)
        keys = [f"blocked-unavailable-{index}" for index in range(200)]
        healthy_keys = [f"blocked-healthy-{letter}" for letter in "abcdefghijklmnopqrst"]
        self.broker.deliver_keys(*keys, *healthy_keys, lease_ms=6000)
        self.client.start_worker("queue", self.handle_message, concurrency=220)

        wait_until(lambda: all(self.count_requests("renew", key) for key in healthy_keys))
        self.assertLess(self.count_requests("renew", "unavailable"), 32)

    def test_retried_renewal_waits_for_no_paused_broker(self) -> None:
        brokers = [self.broker, MockBroker(), MockBroker(), MockBroker()]
        arrival_times: dict[str, float] = {}

        def fail_once_and_pause(url: str, _: Request) -> JsonObject:
            is_first = not arrival_times
            arrival_times.setdefault(url, time.monotonic())
            self.released.wait(0 if is_first else 2 * TIMEOUT_S)
            return create_problem("UNAVAILABLE")

        for broker in brokers:
            self.addCleanup(broker.close)
            broker.routes["renewals"] = partial(fail_once_and_pause, broker.url)
            broker.deliver_keys("blocked", lease_ms=9000)
        client = tiller.Client([broker.url for broker in brokers])
        self.addCleanup(client.close, 0)
        client.start_worker("queue", self.handle_message)

        wait_until(lambda: len(arrival_times) == len(brokers))
        self.assertLess(max(arrival_times.values()) - min(arrival_times.values()), 5)

    def test_retried_commits_delay_no_new_commit(self) -> None:
        def answer_healthy_shard(request: Request) -> JsonObject:
            lease = request.body["commits"][0]["lease"]
            if lease == "healthy":
                return self.broker.create_reply(request)
            if self.count_requests("commits", lease) > 1:
                self.released.wait(2 * TIMEOUT_S)
            return {"results": [create_problem("UNAVAILABLE")]}

        self.broker.routes["commits"] = answer_healthy_shard
        self.client.start_worker("queue", self.handle_message)
        for key in (f"unavailable-{index}" for index in range(4)):
            self.broker.deliver_keys(key)
            wait_until(lambda: self.count_requests("commits", key) >= 2)
        start_time = time.monotonic()
        self.broker.deliver_keys("healthy")

        wait_until(lambda: self.count_requests("commits", "healthy"))
        self.assertLess(time.monotonic() - start_time, 10, "it waited for the timeout of a retry")

    def refuse_run_after_a_lost_reply(self) -> list[str]:
        """Returns the error codes that on_commit gets for a run of three messages."""
        codes = iter(["OUTCOME_UNKNOWN"])
        self.broker.routes["commits"] = lambda _: create_problem(next(codes, "PERMISSION_DENIED"))
        outcomes: list[str] = []
        self.broker.deliver_keys("key", "key", "key")
        with mock.patch("tiller._run.MAX_COST", float("inf")):
            self.client.start_worker(
                "queue", self.handle_message, on_commit=lambda _, error: outcomes.append(error.code)
            )
            wait_until(lambda: len(outcomes) == 3)
        return outcomes

    def test_whole_run_is_unknown_if_its_commit_is_refused_after_a_lost_reply(self) -> None:
        self.broker.routes["nack"] = lambda _: create_problem("PERMISSION_DENIED")

        self.assertEqual(self.refuse_run_after_a_lost_reply(), ["OUTCOME_UNKNOWN"] * 3)

    def test_run_is_refused_after_a_lost_reply_if_its_nack_succeeds(self) -> None:
        outcomes = self.refuse_run_after_a_lost_reply()

        self.assertEqual(outcomes, ["PERMISSION_DENIED", "LEASE_EXPIRED", "LEASE_EXPIRED"])

    def test_commit_fails_over_from_a_broker_that_cannot_reach_its_shard(self) -> None:
        brokers = [self.broker, MockBroker()]
        self.addCleanup(brokers[1].close)
        outcomes: list[object] = []
        with tiller.Client([broker.url for broker in brokers], send_timeout=10) as client:
            client.start_worker(
                "queue", self.handle_message, on_commit=lambda _, error: outcomes.append(error)
            )
            wait_until(lambda: any(broker.requests for broker in brokers))
            current = next(broker for broker in brokers if broker.requests)
            current.routes["commits"] = lambda _: {"results": [create_problem("UNAVAILABLE")]}
            current.deliver_keys("key")

            wait_until(lambda: outcomes)
        self.assertEqual(outcomes, [None])

    def test_refused_commit_is_resolved_by_the_end_of_its_lease(self) -> None:
        # The response to the nack, the one to a commit after it, and the outcome. None is success.
        for nack_code, commit_code, expected_code in (
            (None, None, "QUEUE_NOT_FOUND"),
            ("LEASE_EXPIRED", None, None),
            ("LEASE_EXPIRED", "LEASE_EXPIRED", "QUEUE_NOT_FOUND"),
            ("LEASE_EXPIRED", "UNAUTHENTICATED", "OUTCOME_UNKNOWN"),
            ("UNAUTHENTICATED", None, "OUTCOME_UNKNOWN"),
        ):
            codes = iter(["QUEUE_NOT_FOUND", commit_code])
            self.broker.routes["commits"] = lambda _: {
                "results": [create_problem(code) if (code := next(codes)) else {"duplicate": True}]
            }
            self.broker.routes["nack"] = lambda _: create_problem(nack_code) if nack_code else {}
            on_commit = mock.Mock()
            with self.client.start_worker("queue", self.handle_message, on_commit=on_commit):
                self.broker.deliver_keys("key")
                wait_until(lambda: on_commit.call_args)

            error = on_commit.call_args.args[1]
            self.assertEqual(error and error.code, expected_code, (nack_code, commit_code))

    def start_worker_with_short_timeout(self, handler: tiller.Handler) -> mock.Mock:
        """Returns the worker's on_error."""
        self.client = tiller.Client(self.broker.url, send_timeout=0.1)
        self.addCleanup(self.client.close, 0)
        on_error = mock.Mock()
        self.client.start_worker("queue", handler, on_error=on_error)
        return on_error

    def deliver_run_with_unknown_commit(self) -> None:
        """The commit of the first of two messages takes effect, but is never confirmed."""

        def number_leases(request: Request) -> JsonObject:
            reply = self.broker.create_reply(request)
            for index, delivery in enumerate(reply["deliveries"]):
                delivery["lease"] = f"lease-{index}"
            return reply

        self.broker.routes["receive"] = number_leases
        self.broker.routes["commits"] = lambda _: create_problem("OUTCOME_UNKNOWN")
        self.broker.routes["release"] = lambda request: (
            create_problem("LEASE_EXPIRED") if "lease-0" in request.path else {}
        )
        self.broker.deliver_keys("key", "key")

    def test_rest_of_a_run_is_released_if_its_unknown_commit_took_effect(self) -> None:
        self.deliver_run_with_unknown_commit()
        self.start_worker_with_short_timeout(lambda *_: time.sleep(0.1))

        wait_until(lambda: self.count_requests("release", "lease-1"))
        self.assertEqual(self.broker.list_bodies("nack"), [])

    def test_failed_message_is_nacked_if_the_unknown_commit_before_it_took_effect(self) -> None:
        self.deliver_run_with_unknown_commit()
        with mock.patch("tiller._run.MAX_COST", float("inf")):
            self.start_worker_with_short_timeout(mock.Mock(side_effect=[None, ValueError()]))

            wait_until(lambda: self.count_requests("nack", "lease-1"))
        self.assertEqual(self.count_requests("release", "lease-1"), 0)

    def test_release_is_retried_beyond_the_send_timeout(self) -> None:
        for action in ("commits", "release"):
            self.broker.routes[action] = lambda _: create_problem("UNAVAILABLE")
        on_error = self.start_worker_with_short_timeout(self.handle_message)
        self.broker.deliver_keys("key")
        wait_until(lambda: on_error.call_count >= 2)

        self.broker.routes["release"] = accept_release = mock.Mock(return_value={})
        self.client.close(TIMEOUT_S)
        accept_release.assert_called_once()

    def test_release_is_not_retried_after_its_lease_has_ended(self) -> None:
        for action in ("commits", "release"):
            self.broker.routes[action] = lambda _: create_problem("UNAVAILABLE")
        self.start_worker_with_short_timeout(self.handle_message)
        self.broker.deliver_keys("key", lease_ms=900)
        wait_until(lambda: self.broker.list_bodies("release"))

        self.broker.routes["renewals"] = lambda _: {"results": [create_problem("LEASE_EXPIRED")]}
        start_time = time.monotonic()
        self.client.close(2 * TIMEOUT_S)
        self.assertLess(time.monotonic() - start_time, TIMEOUT_S)
