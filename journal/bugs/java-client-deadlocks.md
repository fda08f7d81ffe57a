# A callback or an executor deadlocked the Java client

Found by the `java` tester, a model.

## Symptom

With `CallerRunsPolicy`, a handler that waited for `readState` stopped the client, and `close` never returned. So did a `join` on `listKeys`
or `peekMessages` in a listener.

## Cause

The I/O thread called the application's executor, which ran the handler there. Those two methods returned a plain future, without the check
that makes a wait on the callback thread throw.

## Fix

A thread of the client's pool calls the application's executor, so one that blocks or runs the task itself is harmless. A message that the
executor accepts and does not start within a lease duration is returned, since it may have been discarded. The two methods return the
client's own kind of future.

## Rejected

Treating a run on the I/O thread as a refusal was not built. It would leave out executors that block, and stop `Runnable::run` from working.

## Cost

One more thread switch per run with `executor(...)`; not measured. Runs may reach the executor in another order than they were delivered.

## Test

`ClientThreadsTest`, and `WorkerFaultTest.messageThatTheExecutorDropsIsReturnedAfterALeaseDuration`.
