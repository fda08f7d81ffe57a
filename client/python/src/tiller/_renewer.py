"""The renewal of one worker's leases."""

import math
import threading
import time
from dataclasses import dataclass
from functools import partial

from ._errors import TillerError
from ._threads import ThreadPool, start_thread
from ._transport import ATTEMPT_TIMEOUT_S, Transport, format_path

RENEWALS_PER_LEASE = 3
MAX_RENEWALS_IN_FLIGHT = 32
RETRY_DELAY_S = 0.1
MIN_TIMEOUT_S = 0.5


@dataclass(slots=True, eq=False)
class Lease:
    handle: str
    duration_ms: int
    renewal_interval: float
    renewal_time: float
    ended: bool = False


class LeaseRenewer:
    """Renews each lease after a third of its duration, on threads that run no user code."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._pool = ThreadPool("renewal", MAX_RENEWALS_IN_FLIGHT)
        self._condition = threading.Condition()
        self._leases: set[Lease] = set()
        self._wake_time = math.inf
        self._closed = False
        start_thread("renewal-timer", self._start_due_renewals)

    def add_lease(self, handle: str, lease_ms: int) -> Lease:
        interval = lease_ms / 1000 / RENEWALS_PER_LEASE
        lease = Lease(handle, lease_ms, interval, math.inf)
        with self._condition:
            self._leases.add(lease)
            self._schedule_renewal(lease, time.monotonic() + interval)
        return lease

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
        with self._condition:
            while not self._closed:
                now = time.monotonic()
                self._wake_time = math.inf
                for lease in self._leases.copy():
                    if lease.renewal_time <= now:
                        lease.renewal_time = math.inf
                        self._pool.submit_task(partial(self._renew_lease, lease))
                    self._wake_time = min(self._wake_time, lease.renewal_time)
                self._condition.wait(None if self._wake_time == math.inf else self._wake_time - now)
        self._pool.close()

    def _renew_lease(self, lease: Lease) -> None:
        if self._closed or lease not in self._leases:
            return
        renewal_time = time.monotonic() + lease.renewal_interval
        # The timeout leaves time to try another broker before the lease expires.
        timeout = min(max(lease.renewal_interval, MIN_TIMEOUT_S), ATTEMPT_TIMEOUT_S)
        try:
            path = format_path("leases", lease.handle, "renew")
            self._transport.send_request(
                "POST", path, f'{{"lease_ms":{lease.duration_ms}}}', timeout
            )
        except TillerError as error:
            lease.ended = error.code == "LEASE_EXPIRED"
            renewal_time = math.inf if lease.ended else time.monotonic() + RETRY_DELAY_S
        with self._condition:
            self._schedule_renewal(lease, renewal_time)
