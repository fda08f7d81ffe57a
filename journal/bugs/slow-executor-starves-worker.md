# A worker with a slow executor handled nothing

**Found by** a model tester. A shared FIFO pool started each task after 3 s, and leases lasted 2 s with automatic renewal. The worker
handled 0 of 5 messages in 30 s, stayed `RUNNING` and reported no error.

**Cause.** An earlier fix returned a message that the executor had not started within a lease duration, because an executor may drop a
task silently. The redelivery joined the end of the executor's queue and was withdrawn in turn, for ever.

**Fix.** Every task records its queueing delay when it starts, even if it was withdrawn (`ExecutorDelay`). The check after each lease
duration returns a message only if it has also waited twice the last recorded delay. So a task that starts either handles its message
or raises the limit, and the limit falls again with the next prompt task.

**Considered, not built.** A withdrawn task could take any waiting message of its worker. That makes progress only if one is waiting
at that instant, and still returns every message once per lease duration.

**Cost.** With an application's executor, one allocation and two clock reads per task. Messages are still returned until the first late
task starts.

**Tests.** `WorkerFaultTest.messageWaitsForAnExecutorThatStartedAnEarlierTaskLate` and `messageThatASlowExecutorDropsIsReturned`.
