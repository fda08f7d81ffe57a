"""Waits on the thread of an asyncio loop, whose coroutines the handlers may be waiting for."""

import asyncio
import threading
import time
from typing import Any

POLL_INTERVAL_S = 0.01


def join_thread(thread: threading.Thread, deadline: float) -> None:
    """Waits until the monotonic `deadline`, and meanwhile runs the caller's asyncio loop.

    asyncio has no public way to do so. See journal/bugs/python-close-blocks-asyncio.md.
    """
    try:
        loop: Any = asyncio.get_running_loop()
    except RuntimeError:
        loop = None
    if not isinstance(loop, asyncio.BaseEventLoop):
        thread.join(deadline - time.monotonic())
        return
    task = asyncio.current_task()
    if task:
        asyncio._leave_task(loop, task)
    try:
        _run_nested_loop(loop, thread, deadline)
    finally:
        if task:
            asyncio._enter_task(loop, task)


def _run_nested_loop(loop: Any, thread: threading.Thread, deadline: float) -> None:
    ready_count = len(loop._ready)
    try:
        while thread.is_alive() and time.monotonic() < deadline:
            wakeup = loop.call_later(POLL_INTERVAL_S, lambda: None)
            loop._run_once()
            wakeup.cancel()
    finally:
        # The interrupted iteration has counted its callbacks, and fails if it finds fewer.
        for _ in range(ready_count + 1):
            loop.call_soon_threadsafe(lambda: None)
