#!/usr/bin/env python3
"""Prints this machine's CPU, disk and network counters as one line of JSON per interval."""

import argparse
import json
import re
import time
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512


def read_cpu_ticks() -> dict[str, int]:
    values = Path("/proc/stat").read_text().split()[1:]
    return {f"cpu.{name}": int(value) for name, value in zip(CPU_FIELDS, values)}


def read_disk_counters() -> dict[str, int]:
    """Sums the physical disks, so that a write through a loop device counts once."""
    rows = [
        [int(value) for value in (device.parent / "stat").read_text().split()]
        for device in Path("/sys/block").glob("*/device")
    ]
    return {
        "disk.read_bytes": SECTOR_BYTES * sum(row[2] for row in rows),
        "disk.written_bytes": SECTOR_BYTES * sum(row[6] for row in rows),
        "disk.busy_ms": sum(row[9] for row in rows),
    }


def read_network_counters(interface: str) -> dict[str, int]:
    directory = Path("/sys/class/net", interface, "statistics")
    names = ("tx_bytes", "rx_bytes", "tx_packets", "rx_packets")
    return {f"network.{name}": int((directory / name).read_text()) for name in names}


def read_thread_times() -> dict[str, tuple[str, int, int]]:
    """Maps each Tiller thread's ID to its pool, and its running and runnable nanoseconds."""
    times = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if b"dev.tiller.cli.Tiller" not in (process / "cmdline").read_bytes():
                continue
            for thread in (process / "task").iterdir():
                pool = re.sub(r"[-#:\d\s]+$", "", (thread / "comm").read_text())
                running_ns, runnable_ns, _ = (thread / "schedstat").read_text().split()
                times[thread.name] = (pool, int(running_ns), int(runnable_ns))
        except (FileNotFoundError, ProcessLookupError):
            continue
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", help="the network interface, such as eth0")
    parser.add_argument("--interval-s", type=float, default=2)
    arguments = parser.parse_args()

    previous_times = read_thread_times()
    pool_ms: dict[str, float] = {}
    while True:
        time.sleep(arguments.interval_s - time.time() % arguments.interval_s)
        times = read_thread_times()
        for thread_id, (pool, *current) in times.items():
            _, *previous = previous_times.get(thread_id, (pool, 0, 0))
            for state, current_ns, previous_ns in zip(("running", "runnable"), current, previous):
                name = f"{state}.{pool}"
                pool_ms[name] = pool_ms.get(name, 0) + (current_ns - previous_ns) / 1e6
        previous_times |= times
        sample = {
            "time": round(time.time(), 2),
            **read_cpu_ticks(),
            **read_disk_counters(),
            **read_network_counters(arguments.interface),
            **{name: round(total) for name, total in pool_ms.items() if total >= 1000},
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)


main()
