"""The renewal of one worker's leases."""

import math
import threading
import time
from dataclasses import dataclass
from functools import partial

from ._errors import TillerError
from ._messages import JsonObject, encode_json
from ._retry import retry_request
from ._threads import ThreadPool, start_thread
from ._transport import ATTEMPT_TIMEOUT_S, REQUEST_TIMEOUT_S, Transport, format_path

RENEWALS_PER_LEASE = 3
MAX_BATCH_COUNT = 1000
# A batch with a lease of an unavailable shard lasts until its timeout. Batches start no more often
# than this, so that a thread is always free for the next one.
ROUNDS_PER_TIMEOUT = 16
# A lease has time for only one more timeout after a failure, so a retry goes to several brokers.
MAX_RETRY_BROKERS = 5
MAX_BATCHES_IN_FLIGHT = 32 * MAX_RETRY_BROKERS
RETRY_DELAY_S = 0.1
MIN_TIMEOUT_S = 0.5
RENEWALS_PATH = format_path("renewals")


@dataclass(slots=True, eq=False)
class Lease:
    handle: str
    duration_ms: int
    renewal_interval: float
    min_expiry_time: float
    """Counted from the request, since the process may have been paused before it read the reply."""
    renewal_time: float = math.inf
    pending_request_count: int = 0
    is_failing: bool = False
    """No broker has confirmed the last renewal."""
    ended: bool = False

    def get_request_timeout(self) -> float:
        """Returns a timeout that leaves time to try another broker before the lease expires."""
        return min(max(self.renewal_interval, MIN_TIMEOUT_S), ATTEMPT_TIMEOUT_S)


class LeaseRenewer:
    """Renews each lease after a third of its duration, on threads that run no user code."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._pool = ThreadPool("renewal", MAX_BATCHES_IN_FLIGHT)
        self._condition = threading.Condition()
        self._leases: set[Lease] = set()
        self._wake_time = math.inf
        self._closed = False
        try:
            start_thread("renewal-timer", self._start_due_renewals)
        except BaseException:
            self._pool.close()
            raise

    def add_lease(self, delivery: JsonObject, request_time: float) -> Lease:
        """An isolated lease is first renewed by `confirm_lease`, which makes its attempt count."""
        duration = delivery["lease_ms"] / 1000
        interval = duration / RENEWALS_PER_LEASE
        lease = Lease(delivery["lease"], delivery["lease_ms"], interval, -math.inf)
        with self._condition:
            self._leases.add(lease)
            if not delivery.get("isolated"):
                lease.min_expiry_time = request_time + duration
                self._schedule_renewal(lease, time.monotonic() + interval)
        return lease

    def adopt_lease(self, handle: str, duration_ms: int, renewal_time: float) -> Lease:
        """Adds a lease of another process, which is first renewed at `renewal_time`."""
        lease = Lease(handle, duration_ms, duration_ms / 1000 / RENEWALS_PER_LEASE, -math.inf)
        with self._condition:
            self._leases.add(lease)
            self._schedule_renewal(lease, renewal_time)
        return lease

    def list_leases(self) -> list[Lease]:
        """Returns the leases that are being renewed."""
        leases = self._leases.copy()
        return [lease for lease in leases if lease.min_expiry_time > -math.inf and not lease.ended]

    def confirm_lease(self, lease: Lease, cancelled: threading.Event) -> None:
        """Renews a lease that may have expired. Raises TillerError unless it is then live."""

        def attempt_renewal(timeout: float) -> None:
            with self._condition:
                self._count_requests([lease], 1)
            timeout = min(timeout, max(lease.duration_ms / 1000, MIN_TIMEOUT_S))
            [result] = self._renew_leases([lease], timeout, 0)
            if isinstance(result, TillerError):
                raise result
            if time.monotonic() >= lease.min_expiry_time:
                raise TillerError("UNAVAILABLE", "a renewal took longer than its lease")

        deadline = time.monotonic() + REQUEST_TIMEOUT_S
        retry_request(attempt_renewal, deadline, cancelled, has_effect=False)

    def remove_lease(self, lease: Lease) -> None:
        self._leases.discard(lease)

    def close(self) -> None:
        with self._condition:
            self._closed = True
            self._condition.notify()

    def _schedule_renewal(self, lease: Lease, renewal_time: float) -> None:
        lease.renewal_time = renewal_time
        if renewal_time < self._wake_time:
            self._wake_time = renewal_time
            self._condition.notify()

    def _start_due_renewals(self) -> None:
        min_round_time = -math.inf
        with self._condition:
            while not self._closed:
                now = time.monotonic()
                if (delay := max(self._wake_time, min_round_time) - now) > 0:
                    self._condition.wait(None if delay == math.inf else delay)
                elif leases := self._take_due_leases(now):
                    min_round_time = now + leases[0].get_request_timeout() / ROUNDS_PER_TIMEOUT
                    for start in range(0, len(leases), MAX_BATCH_COUNT):
                        self._start_batch(leases[start : start + MAX_BATCH_COUNT])
        self._pool.close()

    def _take_due_leases(self, now: float) -> list[Lease]:
        due_leases = []
        self._wake_time = math.inf
        for lease in self._leases.copy():
            if lease.renewal_time <= now:
                lease.renewal_time = math.inf
                due_leases.append(lease)
            self._wake_time = min(self._wake_time, lease.renewal_time)
        return due_leases

    def _start_batch(self, leases: list[Lease]) -> None:
        is_retry = any(lease.is_failing for lease in leases)
        broker_count = min(self._transport.broker_count, MAX_RETRY_BROKERS) if is_retry else 1
        self._count_requests(leases, broker_count)
        timeout = min(lease.get_request_timeout() for lease in leases)
        for index in range(broker_count):
            self._pool.submit_task(partial(self._renew_unless_closed, leases, timeout, index))

    def _count_requests(self, leases: list[Lease], request_count: int) -> None:
        for lease in leases:
            lease.pending_request_count += request_count
            lease.is_failing = True

    def _renew_unless_closed(self, leases: list[Lease], timeout: float, broker_offset: int) -> None:
        if not self._closed:
            self._renew_leases(leases, timeout, broker_offset)

    def _renew_leases(
        self, leases: list[Lease], timeout: float, broker_offset: int
    ) -> list[JsonObject | TillerError]:
        """Makes one request. A lease's first success or last failure schedules its next renewal."""
        renewals = [{"lease": lease.handle, "lease_ms": lease.duration_ms} for lease in leases]
        body = encode_json({"renewals": renewals})
        request_time = time.monotonic()
        try:
            results = self._transport.send_batch(
                RENEWALS_PATH, body, len(leases), timeout, broker_offset
            )
        except TillerError as error:
            results = [error] * len(leases)
        with self._condition:
            for lease, result in zip(leases, results):
                lease.pending_request_count -= 1
                if not isinstance(result, TillerError):
                    lease.is_failing = False
                    lease.min_expiry_time = request_time + result["remaining_ms"] / 1000
                    self._schedule_renewal(lease, request_time + lease.renewal_interval)
                elif result.code == "LEASE_EXPIRED":
                    lease.ended, lease.is_failing = True, False
                elif lease.is_failing and not lease.pending_request_count:
                    self._schedule_renewal(lease, time.monotonic() + RETRY_DELAY_S)
        return results
