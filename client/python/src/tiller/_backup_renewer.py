"""Keeps leases alive while handlers occupy the interpreter lock.

A child process gets lists of the client's leases, and renews those whose own renewal is late. See
journal/bugs/synchronous-handlers-block-renewals.md.
"""

import subprocess
import sys
import threading
from pathlib import Path

from ._contention import compute_max_heartbeat_delay, compute_max_renewal_delay
from ._errors import format_error
from ._messages import encode_json
from ._renewer import Lease, LeaseRenewer
from ._threads import logger, start_thread
from ._transport import Transport

HEARTBEAT_INTERVAL_S = 0.1
START_TIMEOUT_S = 10.0
PROCESS_SCRIPT = (
    "import sys; sys.path.append(sys.argv[1]); import tiller._renewal_process as p; p.main()"
)


class BackupRenewer:
    """Owns the process, which starts once a client has many leases for their duration."""

    def __init__(self, transport: Transport) -> None:
        self.renewers: set[LeaseRenewer] = set()
        self._transport = transport
        self._lock = threading.Lock()
        self._process: subprocess.Popen[bytes] | None = None
        self._closed = threading.Event()

    def publish_leases(self) -> None:
        """Must precede the start of slow handlers, which can delay the next heartbeat."""
        if self._closed.is_set() or self._transport.is_inherited():
            return
        with self._lock:
            leases = [lease for renewer in self.renewers.copy() for lease in renewer.list_leases()]
            max_delay_ms = 1000 * compute_max_renewal_delay(len(leases))
            entries = [_encode_lease(lease) for lease in leases if lease.duration_ms < max_delay_ms]
            try:
                if entries and not self._process and not self._closed.is_set():
                    self._start_process()
                self._write_line([compute_max_heartbeat_delay(len(leases)), entries])
            except (OSError, RuntimeError, ValueError) as error:
                self._report_failure(error)

    def close(self) -> None:
        self._closed.set()
        if process := self._process:
            process.kill()
            process.wait()

    def _start_process(self) -> None:
        # In an embedded or frozen interpreter, the executable is the application itself.
        name = Path(sys.executable or "").name.lower()
        if getattr(sys, "frozen", False) or not name.startswith(("python", "pypy")):
            raise RuntimeError(f"sys.executable is {sys.executable!r}, which is no interpreter")
        self._process = process = subprocess.Popen(
            [sys.executable, "-BPSc", PROCESS_SCRIPT, str(Path(__file__).parents[1])],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            # After Ctrl-C, the running handlers still need their leases.
            start_new_session=True,
        )
        start_thread("heartbeat", self._send_heartbeats)
        self._write_line(self._transport.export_settings())
        timer = threading.Timer(START_TIMEOUT_S, process.kill)
        timer.daemon = True
        timer.start()
        assert process.stdout
        with process.stdout:
            process.stdout.read(1)
        timer.cancel()

    def _write_line(self, value: object) -> None:
        if self._process and self._process.stdin:
            remainder = memoryview(encode_json(value) + b"\n")
            while remainder:
                remainder = remainder[self._process.stdin.write(remainder) :]

    def _send_heartbeats(self) -> None:
        while not self._closed.wait(HEARTBEAT_INTERVAL_S) and not self._transport.is_inherited():
            self.publish_leases()
        if not self._transport.is_inherited():
            with self._lock:
                self.close()
                assert self._process and self._process.stdin
                self._process.stdin.close()

    def _report_failure(self, error: Exception) -> None:
        if not self._closed.is_set():
            logger.warning(
                "The renewal process cannot run, so handlers that use the CPU together can lose "
                "short leases. The cause is %s",
                format_error(error),
            )
        self.close()


def _encode_lease(lease: Lease) -> tuple[str, int, float]:
    """The last element is when the process takes over. All processes share the monotonic clock."""
    return lease.handle, lease.duration_ms, lease.min_expiry_time - lease.duration_ms / 1000 / 2
