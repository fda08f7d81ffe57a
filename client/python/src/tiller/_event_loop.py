"""Waits on the thread of an asyncio loop, whose coroutines the handlers may be waiting for."""

import asyncio
import signal
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

POLL_INTERVAL_S = 0.01


def find_running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None


def join_thread(thread: threading.Thread, deadline: float) -> None:
    """Waits until the monotonic `deadline`, and meanwhile runs the caller's asyncio loop."""
    loop = find_running_loop()
    if isinstance(loop, asyncio.BaseEventLoop):
        run_loop_until(loop, lambda: not thread.is_alive() or time.monotonic() >= deadline)
    else:
        thread.join(deadline - time.monotonic())


def run_loop_until(loop: asyncio.BaseEventLoop, is_done: Callable[[], bool]) -> None:
    """Runs `loop` from one of its own callbacks.

    asyncio has no public way to do so. See journal/bugs/python-close-blocks-asyncio.md.
    """
    task = asyncio.current_task()
    if task:
        asyncio._leave_task(loop, task)
    try:
        _run_nested_loop(loop, is_done)
    finally:
        if task:
            asyncio._enter_task(loop, task)


def _run_nested_loop(loop: Any, is_done: Callable[[], bool]) -> None:
    ready_count = len(loop._ready)
    try:
        while not is_done():
            wakeup = loop.call_later(POLL_INTERVAL_S, lambda: None)
            loop._run_once()
            wakeup.cancel()
    finally:
        # The interrupted iteration has counted its callbacks, and fails if it finds fewer.
        for _ in range(ready_count + 1):
            loop.call_soon_threadsafe(lambda: None)


def run_loop_until_shutdown(loop: asyncio.AbstractEventLoop, closing: threading.Event) -> None:
    """Runs the caller's `loop` until SIGINT or SIGTERM, or until `closing` is set."""
    if not isinstance(loop, asyncio.BaseEventLoop):
        raise RuntimeError("wait_for_shutdown would block this event loop; use add_signal_handler")
    # A KeyboardInterrupt would be raised in whichever task is running.
    received_signals: list[int] = []
    with ExitStack() as stack:
        for number in (signal.SIGINT, signal.SIGTERM):
            handler = signal.signal(number, lambda received, _: received_signals.append(received))
            stack.callback(signal.signal, number, handler)
        run_loop_until(loop, lambda: bool(received_signals) or closing.is_set())
