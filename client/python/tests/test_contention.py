"""Workers whose handlers use the CPU. They run in another process than the mock broker."""

import signal
import subprocess
import sys
import time
import unittest
from itertools import pairwise

from mock_broker import TIMEOUT_S, JsonObject, MockBroker, Request, wait_until

HANDLER_COUNT = 64

# Each handler reports its start, waits for the given number of handlers, and never ends.
WORKER_SCRIPT = f"""
import os, sys, threading, tiller

barrier = threading.Barrier(int(sys.argv[2]))

def handle_message(message, transaction):
    os.write(1, b".")
    barrier.wait()
    while True:
        pass

sys.frozen = sys.argv[3] == "True"
client = tiller.Client(sys.argv[1])
client.start_worker("queue", handle_message, concurrency={HANDLER_COUNT})
sys.stdin.read()
os._exit(0)
"""


class ContentionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.broker = MockBroker()
        self.addCleanup(self.broker.close)
        self.renewal_times: list[float] = []
        self.broker.routes["renewals"] = self.record_renewal

    def record_renewal(self, request: Request) -> JsonObject:
        if any(renewal["lease"] == "0" for renewal in request.body["renewals"]):
            self.renewal_times.append(time.monotonic())
        return self.broker.create_reply(request)

    def start_worker(
        self, lease_ms: int, barrier_size: int, is_frozen: bool = False
    ) -> subprocess.Popen[bytes]:
        self.broker.deliver_keys(*map(str, range(HANDLER_COUNT)), lease_ms=lease_ms)
        command = [sys.executable, "-B", "-c", WORKER_SCRIPT, self.broker.url, str(barrier_size)]
        command.append(str(is_frozen))
        pipe = subprocess.PIPE
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def test_busy_handlers_delay_the_start_of_others(self) -> None:
        process = self.start_worker(lease_ms=4000, barrier_size=1)

        wait_until(lambda: len(self.renewal_times) >= 6)
        process.kill()

        started_count = len(process.communicate()[0])
        self.assertIn(started_count, range(4, 25))

    def start_busy_worker(self, is_frozen: bool = False) -> subprocess.Popen[bytes]:
        process = self.start_worker(lease_ms=600, barrier_size=HANDLER_COUNT, is_frozen=is_frozen)
        assert process.stdout
        process.stdout.read(HANDLER_COUNT)
        return process

    def wait_until_renewals_stop(self) -> None:
        wait_until(lambda: time.monotonic() - self.renewal_times[-1] > 2)

    def test_handlers_that_become_busy_together_keep_short_leases(self) -> None:
        self.check_short_leases(is_frozen=False)

    @unittest.expectedFailure
    def test_busy_handlers_keep_short_leases_without_a_renewal_process(self) -> None:
        self.check_short_leases(is_frozen=True)

    def check_short_leases(self, is_frozen: bool) -> None:
        self.start_busy_worker(is_frozen)

        start_time = time.monotonic()
        time.sleep(5)

        later_times = [moment for moment in self.renewal_times if moment > start_time]
        times = [start_time, *later_times, time.monotonic()]
        self.assertLess(max(end - start for start, end in pairwise(times)), 0.6)

    def test_renewals_stop_while_the_worker_is_paused(self) -> None:
        process = self.start_busy_worker()
        wait_until(lambda: self.renewal_times)

        process.send_signal(signal.SIGSTOP)

        self.wait_until_renewals_stop()

    def test_renewal_process_ends_with_a_killed_worker(self) -> None:
        process = self.start_busy_worker()
        wait_until(lambda: self.renewal_times)

        process.kill()

        # The renewal process shares the standard error, which therefore ends after both.
        self.assertEqual(process.communicate(timeout=TIMEOUT_S)[1], b"")
