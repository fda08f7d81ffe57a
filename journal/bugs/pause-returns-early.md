# The test harness's pause returned before the process had stopped

**Found by** a model, while it examined a failure of `HttpRefusalTest`. On busy CPUs, threads of a paused broker had not yet stopped after 45 of 121 pauses,
and ten or more of them after 12. A test could then get an acknowledgement from a broker that it took as paused.

**Cause.** The kernel delivers SIGSTOP to one thread. The others run until that thread is scheduled.

**Fix.** `ChildProcess.pause` waits until `/proc` shows every thread as stopped. That also replaces a sleep of 200 ms before `chaos` copies a paused broker's disk.

**Cost.** None for the product.

**Test.** `ChildProcessTest`.

## The failure itself had another cause

`answersWithinTenSecondsWithoutQuorumAndAllowsRetry` saw a queue created with two of three brokers paused. That was no acknowledgement without a quorum.
The test ended after 3.8 s, but with paused brokers its status command alone takes 6 s, and the queue's creation time was about 3 s after the pause.
So both brokers had been resumed.

The kernel sends SIGHUP and SIGCONT to a process group that has a stopped member and becomes orphaned. That happens to a build under `nohup` when its shell exits.
Ending that shell 2.9 s after the pause gave the same failure; no record shows whether it happened in the original run.
The test now asserts first that both brokers are still stopped.

## Unexplained: a receive timed out in the same run

A few seconds later, a receive in `ConsoleTest.explainsStuckKeyAndRepairsItAfterConfirmation` failed after 28 s with "the broker does not lead shard 3".
The earlier test had not left brokers paused, because `SharedCluster` resumes them after each test. The brokers' logs were not kept. None of these attempts stalled a receive:

| Attempt | Receives |
|---|---|
| That test with its browser on busy CPUs, after a pause of two brokers, or after a restart of all with one disk erased | 240 runs |
| Its requests in a loop on real brokers and busy CPUs, after the same faults and during leadership transfers | 10,000 |
| The same requests in the simulator, with pauses, transfers, splits and restarts | 95,000 |

A failed test on a shared cluster now reports each broker's process state and the end of its log.
