# A test of stored data gave a TTL one minute of real time

**Found by** CI on a host that withheld about 30% of the CPU time: `clusterOfFormatVersion4OpensWhole` failed with "expired after 0 messages".

**Cause.** The test was wrong. The archive's message has 44 s of its TTL left, and only a sweep removes it, every 11.5 s. Both count the tick clock, which loses the time of each stall so that a pause
shortens no retention time. A new leader, or a shard that moves to another event loop, also starts the sweeps anew. The dead letter is thus due after 46 to 56 s of ticks, and the test waited 60 s of real time.

The suspicion was that a TTL of release 0.4 fires late or never after the upgrade. A build that printed each sweep showed no such thing:

| Run | Tick of the removal (due at 81,233) | Real time since the first sweep | Test |
|---|---|---|---|
| Undisturbed | 83,244 | 46 s | Passed |
| Two cores shared with eight busy loops | 84,746 | 48 s | Passed |
| `SIGSTOP` for 0.5 to 3 s, every 2 to 6 s | 83,244 | 66 s | Failed as in CI, 0.8 s before the removal |

The failed run in CI had no log, so its stalls are inferred. The other data set took 66 s in that run instead of 48 s.

**Fix.** The test waits for the dead letter, with a timeout that only ends a hung test. `MessageTtlTest.messageWithoutAWorkerLeavesWithinAQuarterTtlWheneverItsLeaderFails`
takes over the bound, with the same TTL in simulated time. The docs now say that a stall does not count.

**Rejected.** Letting late ticks catch up: a leader that was paused would expire messages that no worker could have received.
