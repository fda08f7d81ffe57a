# A Python producer's close blocked the asyncio loop

**Found by** a model tester. With a send pending on a paused broker, `with producer` in a coroutine stopped all other tasks for 6 s.

**Cause.** Only a worker's close [ran the caller's loop](python-close-blocks-asyncio.md).

**Fix.** A producer's close runs it too, once it has waited for 0.1 s. A usual close therefore still lets no other task run. Each poll releases the producer's lock, which [a signal handler](python-close-in-signal-handler.md) may hold.

**Remaining.** If a task that runs meanwhile closes another producer, that call blocks. A server with a producer per request would otherwise nest one loop for each request of an outage, until its stack overflows. `async with` has no such limit.

**Tests.** In `test_producer.py`, `test_close_in_a_coroutine_runs_the_loop_while_a_send_waits` and `test_closes_in_several_tasks_nest_only_one_loop`.
