# A backward step of the clock hung a checkpoint

**Found by** a model tester, who set one broker process's wall clock back by an hour during a checkpoint that was limited to 32 MiB/s.
The checkpoint never ended. A single broker then refused all sends, and one in a cluster exited for hung storage.

**Cause.** RocksDB's rate limiter computes the time to its next refill by the monotonic clock, and then waits until that time *of the wall clock*.

**Fix.** Any later request refills the limiter and wakes its waiting threads. `WriteRateLimiter` compares the two clocks twice a second, and makes such a request after a backward step.

| Option | Assessment |
|---|---|
| `RateLimiter.request` | The binding passes the priority `IO_TOTAL`, which is past the end of the limiter's queues. The request comes from a database in memory instead. |
| No native limiter, and a sleep in a Java listener for file writes | Rejected by reading. RocksDB's threads would enter the JVM for each MiB. They find classes only through the system class loader, which an embedded broker may not use, and a JVM that exits blocks them while RocksDB joins them. |
| No limit | It delays the log ([the measurement](../background-rate.md)). |

**Cost.** One idle thread. After a step, a checkpoint pauses for up to a second, and about 200 MB are then written without a limit.

**The same on a full disk.** After a write has failed for lack of space, RocksDB checks the free space every 5 s of the wall clock. After a step, the store took no write although space was free again.
Only closing the database ends that wait. So if the clock has stepped back since the last successful write, the store reopens once a memtable fits. That restarts snapshot transfers and fails a running backup.
If the volume fills again during the reopening, the broker exits.

**Test.** `ClockStepTest`.
