"""Workers whose handlers use the CPU. The interpreter lock is not fair, so no test relies on it."""

import json
import logging
import signal
import subprocess
import sys
import threading
import time
import unittest
from itertools import pairwise
from queue import Empty
from unittest import mock

import tiller
from mock_broker import TIMEOUT_S, JsonObject, MockBroker, Request, create_delivery, wait_until
from tiller import _renewal_process
from tiller._contention import PROBE_ACQUISITION_COUNT, is_interpreter_contended
from tiller._renewer import LeaseRenewer

logging.getLogger("tiller").addHandler(logging.NullHandler())

HANDLER_COUNT = 64
KEYS = [str(index) for index in range(HANDLER_COUNT)]
SHORT_LEASE_MS = 600

# The handlers wait for each other, report their start, and never end.
WORKER_SCRIPT = f"""
import ctypes, os, sys, threading, tiller

# The functions of a PyDLL do not release the interpreter lock.
libc = ctypes.PyDLL(None)

def report_start():
    libc.write(1, b".", 1)
    if "hold-lock" in sys.argv:
        libc.pause()

barrier = threading.Barrier({HANDLER_COUNT}, report_start)

def handle_message(message, transaction):
    barrier.wait()
    while True:
        pass

sys.frozen = "frozen" in sys.argv
if "hold-lock" in sys.argv:
    tiller._contention.MIN_HEARTBEAT_TIMEOUT_S = {TIMEOUT_S}
# Other processes must not delay the start.
tiller._worker.is_interpreter_contended = lambda _: False
client = tiller.Client(sys.argv[1])
client.start_worker("queue", handle_message, concurrency={HANDLER_COUNT})
sys.stdin.read()
os._exit(0)
"""


class SimulatedInterpreter:
    """The clock of the probe. A sleep takes one switch interval for each busy handler."""

    def __init__(self) -> None:
        self.are_handlers_busy = True
        self.handler_count = 0
        self.sleep_count = 0
        self._time = 0.0

    def monotonic(self) -> float:
        return self._time

    def sleep(self, duration: float) -> None:
        busy_count = self.handler_count if self.are_handlers_busy else 0
        self._time += duration + busy_count * sys.getswitchinterval()
        self.sleep_count += 1


class ContentionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.broker = MockBroker()
        self.addCleanup(self.broker.close)
        self.client = tiller.Client(self.broker.url)
        self.addCleanup(self.client.close, 0)
        self.released = threading.Event()
        self.addCleanup(self.released.set)

    def test_busy_handlers_delay_the_start_of_others(self) -> None:
        interpreter = self.enterContext(
            mock.patch("tiller._contention.time", SimulatedInterpreter())
        )
        worker = self.client.start_worker(
            "queue", lambda *_: self.released.wait(2 * TIMEOUT_S), concurrency=HANDLER_COUNT
        )
        pool = worker._pool
        submit_task = pool.submit_task

        def count_handler(task: object) -> None:
            interpreter.handler_count += 1
            submit_task(task)

        self.enterContext(mock.patch.object(pool, "submit_task", count_handler))
        self.broker.deliver_keys(*KEYS, lease_ms=4000)

        wait_until(
            lambda: interpreter.sleep_count >= 10 * PROBE_ACQUISITION_COUNT
            or interpreter.handler_count > 4
        )
        self.assertEqual(interpreter.handler_count, 4)

        interpreter.are_handlers_busy = False
        wait_until(lambda: interpreter.handler_count == HANDLER_COUNT)

    def test_probe_detects_busy_threads(self) -> None:
        def use_cpu() -> None:
            while not self.released.is_set():
                pass

        for _ in range(4):
            threading.Thread(target=use_cpu, daemon=True).start()

        wait_until(lambda: is_interpreter_contended(lease_duration=4))

    def test_renewal_process_is_told_to_take_over_before_a_lease_expires(self) -> None:
        self.enterContext(mock.patch("tiller._renewer.time", monotonic=lambda: 100.0))
        renewer = LeaseRenewer(self.client._resources.transport)
        self.addCleanup(renewer.close)
        for key in KEYS:
            renewer.add_lease(create_delivery(key, lease_ms=SHORT_LEASE_MS), request_time=100.0)
        backup_renewer = self.client._resources.backup_renewer
        backup_renewer.renewers.add(renewer)
        self.enterContext(mock.patch.object(backup_renewer, "_start_process"))
        write_line = self.enterContext(mock.patch.object(backup_renewer, "_write_line"))

        backup_renewer.publish_leases()

        heartbeat_timeout, entries = write_line.call_args.args[0]
        self.assertGreater(heartbeat_timeout, 5)
        takeover_times = {handle: round(due_time, 3) for handle, _, due_time in entries}
        self.assertEqual(takeover_times, dict.fromkeys(KEYS, 100.3))

    def test_adopted_leases_are_renewed_when_due_and_after_each_third(self) -> None:
        clock = self.enterContext(mock.patch("tiller._renewer.time"))
        transport = mock.Mock()
        transport.send_batch.return_value = [{"remaining_ms": SHORT_LEASE_MS}] * len(KEYS)
        # The test does the work of the timer thread.
        with mock.patch("tiller._renewer.start_thread"):
            renewer = LeaseRenewer(transport)
        self.addCleanup(renewer._pool.close)
        self.enterContext(mock.patch.object(renewer._pool, "submit_task", lambda task: task()))
        leases = [renewer.adopt_lease(key, SHORT_LEASE_MS, renewal_time=100.3) for key in KEYS]

        for index in range(25):
            due_time = 100.3 + index * SHORT_LEASE_MS / 3000
            self.assertEqual(renewer._take_due_leases(due_time - 0.001), [])
            self.assertAlmostEqual(renewer._wake_time, due_time)
            clock.monotonic.return_value = renewer._wake_time
            due_leases = renewer._take_due_leases(renewer._wake_time)
            self.assertCountEqual(due_leases, leases)
            renewer._start_batch(due_leases)

        self.assertEqual(transport.send_batch.call_count, 25)

    def test_renewal_process_keeps_each_lease_until_the_heartbeat_timeout(self) -> None:
        rows = [(key, SHORT_LEASE_MS, 100.3) for key in KEYS]
        module = "tiller._renewal_process"
        for name in ("os", "Transport", "start_thread"):
            self.enterContext(mock.patch(f"{module}.{name}"))
        self.enterContext(mock.patch(f"{module}.sys")).stdin.buffer.readline.return_value = b"{}"
        clock = self.enterContext(mock.patch(f"{module}.time"))
        renewer = self.enterContext(mock.patch(f"{module}.LeaseRenewer")).return_value
        inputs = [(100.0, json.dumps([6, rows]).encode() + b"\n"), (105.9, None), (106.0, None)]
        lease_counts: list[int] = []

        def read_line(timeout: float) -> bytes:
            lease_counts.append(renewer.adopt_lease.call_count - renewer.remove_lease.call_count)
            clock.monotonic.return_value, line = inputs.pop(0) if inputs else (107.0, b"")
            if line is None:
                raise Empty
            return line

        self.enterContext(mock.patch(f"{module}.SimpleQueue")).return_value.get = read_line

        _renewal_process.main()

        self.assertCountEqual([call.args for call in renewer.adopt_lease.call_args_list], rows)
        self.assertEqual(lease_counts, [0, HANDLER_COUNT, HANDLER_COUNT, 0])


class RenewalProcessTest(unittest.TestCase):
    """The worker runs in another process than the mock broker."""

    def setUp(self) -> None:
        self.broker = MockBroker()
        self.addCleanup(self.broker.close)
        self.renewal_times: list[float] = []
        self.broker.routes["renewals"] = self.record_renewal

    def record_renewal(self, request: Request) -> JsonObject:
        if any(renewal["lease"] == "0" for renewal in request.body["renewals"]):
            self.renewal_times.append(time.monotonic())
        return self.broker.create_reply(request)

    def start_busy_worker(self, *options: str) -> subprocess.Popen[bytes]:
        self.broker.deliver_keys(*KEYS, lease_ms=SHORT_LEASE_MS)
        command = [sys.executable, "-B", "-c", WORKER_SCRIPT, self.broker.url, *options]
        pipe = subprocess.PIPE
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe)
        self.enterContext(process)
        self.addCleanup(process.kill)
        assert process.stdout
        self.assertEqual(process.stdout.read(1), b".")
        return process

    def wait_for_timely_renewals(self, timeout: float) -> None:
        """Waits for 10 renewals that each precede the expiry, whatever stalls lie between them."""
        start_index = len(self.renewal_times)

        def count_timely_renewals() -> int:
            times = self.renewal_times[start_index:]
            return sum(end - start < SHORT_LEASE_MS / 1000 for start, end in pairwise(times))

        wait_until(lambda: count_timely_renewals() >= 10, timeout)

    def test_handlers_that_become_busy_together_keep_short_leases(self) -> None:
        self.start_busy_worker("hold-lock")

        self.wait_for_timely_renewals(TIMEOUT_S)

    @unittest.expectedFailure
    def test_busy_handlers_keep_short_leases_without_a_renewal_process(self) -> None:
        self.start_busy_worker("hold-lock", "frozen")

        self.wait_for_timely_renewals(timeout=5)

    def test_renewals_stop_while_the_worker_is_paused(self) -> None:
        process = self.start_busy_worker()
        wait_until(lambda: self.renewal_times)

        process.send_signal(signal.SIGSTOP)

        wait_until(lambda: time.monotonic() - self.renewal_times[-1] > 2)

    def test_renewal_process_ends_with_a_killed_worker(self) -> None:
        process = self.start_busy_worker()
        wait_until(lambda: self.renewal_times)

        process.kill()

        # The renewal process shares the standard error, which therefore ends after both.
        self.assertEqual(process.communicate(timeout=TIMEOUT_S)[1], b"")
