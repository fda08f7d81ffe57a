"""The child process of a BackupRenewer. Each line of its input is JSON."""

import json
import os
import sys
import time
from queue import Empty, SimpleQueue

from ._renewer import Lease, LeaseRenewer
from ._threads import start_thread
from ._transport import Transport

PARENT_POLL_INTERVAL_S = 0.1


def main() -> None:
    """Renews the leases of the last line, until its timeout shows that the parent is paused."""
    parent_id = os.getppid()
    renewer = LeaseRenewer(Transport.import_settings(json.loads(sys.stdin.buffer.readline())))
    lines: SimpleQueue[bytes] = SimpleQueue()
    start_thread("input", lambda: _read_lines(lines))
    os.write(sys.stdout.fileno(), b"\n")
    leases: dict[tuple[str, int, float], Lease] = {}
    entries: set[tuple[str, int, float]] = set()
    deadline = 0.0
    # A fork of the parent keeps the input open after the parent's death.
    while os.getppid() == parent_id:
        try:
            line = lines.get(timeout=PARENT_POLL_INTERVAL_S)
            if not line.endswith(b"\n"):
                break
            timeout, rows = json.loads(line)
            entries = {(handle, lease_ms, due_time) for handle, lease_ms, due_time in rows}
            deadline = time.monotonic() + timeout
        except Empty:
            if time.monotonic() >= deadline:
                entries = set()
        for entry in leases.keys() - entries:
            renewer.remove_lease(leases.pop(entry))
        for entry in entries - leases.keys():
            leases[entry] = renewer.adopt_lease(*entry)
    # The interpreter's shutdown would abort, since a thread holds the lock of the input.
    os._exit(0)


def _read_lines(lines: SimpleQueue[bytes]) -> None:
    for line in sys.stdin.buffer:
        lines.put(line)
    lines.put(b"")
