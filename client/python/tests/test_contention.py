"""Workers whose handlers use the CPU. They run in another process than the mock broker."""

import subprocess
import sys
import time
import unittest
from itertools import pairwise

from mock_broker import JsonObject, MockBroker, Request, wait_until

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

    def start_worker(self, lease_ms: int, barrier_size: int) -> subprocess.Popen[bytes]:
        self.broker.deliver_keys(*map(str, range(HANDLER_COUNT)), lease_ms=lease_ms)
        command = [sys.executable, "-B", "-c", WORKER_SCRIPT, self.broker.url, str(barrier_size)]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def test_busy_handlers_delay_the_start_of_others(self) -> None:
        process = self.start_worker(lease_ms=4000, barrier_size=1)

        wait_until(lambda: len(self.renewal_times) >= 6)
        process.kill()

        started_count = len(process.communicate()[0])
        self.assertIn(started_count, range(4, 25))

    @unittest.expectedFailure
    def test_handlers_that_become_busy_together_keep_short_leases(self) -> None:
        process = self.start_worker(lease_ms=600, barrier_size=HANDLER_COUNT)
        assert process.stdout
        process.stdout.read(HANDLER_COUNT)

        start_time = time.monotonic()
        time.sleep(5)

        later_times = [moment for moment in self.renewal_times if moment > start_time]
        times = [start_time, *later_times, time.monotonic()]
        self.assertLess(max(end - start for start, end in pairwise(times)), 0.6)
