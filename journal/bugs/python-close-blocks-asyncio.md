# Python's close blocked the asyncio loop that handlers needed

## Symptom

With the manual's asyncio handler inside `with Client(...)`, a shutdown took 30 s, and each running job lost an attempt.

## Cause

`close` joined the worker's thread on the loop's thread, while the handlers waited for coroutines of that loop.

## Fix

While it waits for a worker, `close` runs iterations of the caller's loop. Other tasks therefore run during the call. This uses
`_run_once` and `_ready` of `BaseEventLoop`, which are private: asyncio has no public way to run a loop from one of its callbacks. The tests pass on Python 3.11 to 3.14. uvloop has neither, so clients,
workers and producers also support `async with`, which closes on another thread.

| Rejected option | Reason |
|---|---|
| Only `async with` | Programs that follow the manual would keep the fault. |
| Release the running messages and return at once | `close` cannot tell which handlers need the loop, so it would abandon those that finish today. |
| Return at once and close in the background | `asyncio.run` then cancels the handlers' coroutines, and pending sends are lost at the exit. |

## Test

The two `lets_handlers_use_the_loop` tests in `test_worker.py`.
