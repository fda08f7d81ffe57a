"""Measures how a disk's write rate depends on the size of the logs that it holds.

Usage: python3 segment-allocation-roofline.py DIRECTORY MODE:LOG_COUNT:GB:SECONDS...

In each phase, the logs together keep GB of segments, and write and sync 1 MiB at a time through
the page cache, at most 1,500 MB/s. MODE is `reuse` to overwrite the oldest segment, or `delete` to
replace it by a new file. It prints the MB/s of every 3 s.
"""

import collections
import itertools
import os
import sys
import threading
import time

SEGMENT_BYTES = 64 << 20
BATCH = os.urandom(1 << 20)
MAX_BYTES_PER_SECOND = 1.5e9
INTERVAL_SECONDS = 3

file_numbers = itertools.count()
segment_paths: collections.deque[str] = collections.deque()
written_bytes: collections.Counter[int] = collections.Counter()


def open_segment(mode: str, max_segment_count: int) -> int:
    path = segment_paths.popleft() if len(segment_paths) >= max_segment_count else None
    if path is None or mode == "delete":
        if path is not None:
            threading.Thread(target=os.unlink, args=(path,)).start()
        path = f"{sys.argv[1]}/segment-{next(file_numbers)}"
    segment_paths.append(path)
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    os.posix_fallocate(descriptor, 0, SEGMENT_BYTES)
    return descriptor


def write_log(
    index: int, mode: str, log_count: int, max_segment_count: int, end_time: float
) -> None:
    while time.time() < end_time:
        descriptor = open_segment(mode, max_segment_count)
        for offset in range(0, SEGMENT_BYTES, len(BATCH)):
            next_time = time.time() + len(BATCH) * log_count / MAX_BYTES_PER_SECOND
            os.pwrite(descriptor, BATCH, offset)
            os.fdatasync(descriptor)
            written_bytes[index] += len(BATCH)
            time.sleep(max(0, next_time - time.time()))
        os.close(descriptor)


for phase in sys.argv[2:]:
    mode, log_count, gigabytes, seconds = phase.split(":")
    segment_count = int(gigabytes) * 10**9 // SEGMENT_BYTES
    while len(segment_paths) > segment_count:
        os.unlink(segment_paths.popleft())
    arguments = (mode, int(log_count), segment_count, time.time() + int(seconds))
    threads = [
        threading.Thread(target=write_log, args=(index, *arguments))
        for index in range(int(log_count))
    ]
    for thread in threads:
        thread.start()
    rates = []
    for _ in range(int(seconds) // INTERVAL_SECONDS):
        start_bytes = written_bytes.total()
        time.sleep(INTERVAL_SECONDS)
        rates.append((written_bytes.total() - start_bytes) // INTERVAL_SECONDS // 10**6)
    for thread in threads:
        thread.join()
    print(phase, *rates, flush=True)
