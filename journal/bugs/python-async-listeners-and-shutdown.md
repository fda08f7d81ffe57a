# Python never ran an `async` listener, and `wait_for_shutdown` blocked asyncio

**Found by** a model tester. An `async` `on_commit` was accepted without effect. While a coroutine called `wait_for_shutdown`, handlers that needed its loop committed nothing.

**Causes.** Only the handler was checked for a function whose call runs no code. The wait used a thread's event.

**Fixes.** `on_commit`, `on_error` and `trace_context` get the handler's `TypeError`, and a listener that returns a coroutine or generator is logged.
The wait runs the caller's loop, [as `close` does](python-close-blocks-asyncio.md). There, signals set a flag, because a `KeyboardInterrupt` would end whichever task is running.

**Cost.** On a loop that cannot be nested, such as uvloop, the wait raises `RuntimeError`, also if no handler needs the loop.

**Tests.** In `test_worker.py`: `test_callback_whose_call_runs_no_code_is_refused`, `test_listener_that_returns_a_generator_is_logged` and the two with `wait_for_shutdown` in their names.
