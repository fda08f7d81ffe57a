"""Detects handlers that keep the interpreter lock so busy that renewals would be late.

After each system call, a thread waits about one switch interval for every runnable handler. See
journal/bugs/synchronous-handlers-block-renewals.md.
"""

import sys
import time

PROBE_ACQUISITION_COUNT = 5
PROBE_SLEEP_S = 0.0001
# A renewal acquires the lock several times as often as a probe.
PROBES_PER_LEASE = 40
# These include a margin, since the lock is not fair.
ACQUISITIONS_PER_RENEWAL = 40
ACQUISITIONS_PER_HEARTBEAT = 20
MIN_HEARTBEAT_TIMEOUT_S = 0.5
MAX_HEARTBEAT_TIMEOUT_S = 30.0


def compute_max_renewal_delay(handler_count: int) -> float:
    """Returns the lease duration that outlasts a renewal while all handlers are runnable."""
    # One handler delays a renewal by no more than the application's other threads do.
    return (handler_count - 1) * sys.getswitchinterval() * ACQUISITIONS_PER_RENEWAL


def compute_max_heartbeat_delay(handler_count: int) -> float:
    delay = handler_count * sys.getswitchinterval() * ACQUISITIONS_PER_HEARTBEAT
    return min(MIN_HEARTBEAT_TIMEOUT_S + delay, MAX_HEARTBEAT_TIMEOUT_S)


def compute_safe_handler_count(lease_duration: float) -> int:
    """Returns how many runnable handlers make a probe last about as long as it may."""
    max_wait = lease_duration / PROBES_PER_LEASE / PROBE_ACQUISITION_COUNT
    return max(2, round(max_wait / sys.getswitchinterval()))


def is_interpreter_contended(lease_duration: float) -> bool:
    start_time = time.monotonic()
    for _ in range(PROBE_ACQUISITION_COUNT):
        time.sleep(PROBE_SLEEP_S)
    return time.monotonic() - start_time > lease_duration / PROBES_PER_LEASE
