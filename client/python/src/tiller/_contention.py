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


def compute_safe_handler_count(lease_duration: float) -> int:
    """Returns how many runnable handlers make a probe last about as long as it may."""
    max_wait = lease_duration / PROBES_PER_LEASE / PROBE_ACQUISITION_COUNT
    return max(2, round(max_wait / sys.getswitchinterval()))


def is_interpreter_contended(lease_duration: float) -> bool:
    start_time = time.monotonic()
    for _ in range(PROBE_ACQUISITION_COUNT):
        time.sleep(PROBE_SLEEP_S)
    return time.monotonic() - start_time > lease_duration / PROBES_PER_LEASE
