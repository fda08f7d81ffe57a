# A Python producer's close blocked the asyncio loop

**Found by** a model tester. With a send pending on a paused broker, `with producer` in a coroutine stopped all other tasks for 6 s.

**Cause.** Only a worker's close [ran the caller's loop](python-close-blocks-asyncio.md).

**A failed fix.** In 41019d18, a producer's close ran the loop too, once it had waited for 0.1 s. A second model tester showed that this is worse. Other tasks then run inside a function that has no `await`.
With a `threading.Lock` around the `with`, a broker's pause of 0.5 s deadlocked the process. Without the lock, two messages got the same invoice number. The change was reverted.

**Open.** A synchronous call either blocks its thread's loop or lets other tasks interleave with its caller, so no fix exists. `async with` does neither.
A worker's close must run the loop, because its handlers may be coroutines on it. By the code it has the same hazard, which the manual now states.

**Test.** `test_close_in_a_coroutine_runs_the_loop_while_a_send_waits` in `test_producer.py` is expected to fail.
