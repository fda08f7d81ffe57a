# A TypeScript handler that blocked the event loop cost other messages an attempt

**Found by** a model tester. With `max_attempts` of 1, a message was parked although its handler had never started.

**Cause.** A receive was pending when another handler blocked the loop. Its response stayed in the socket, so the [renewal thread](synchronous-handlers-block-renewals.md) did not know its leases, and they expired.

**Fix.** That thread sends each receive, including one that shares a commit's request, and passes the response's text to the main thread. If that has not confirmed it within 30 ms, the thread parses it too and renews its leases.
The thread only performs the HTTP exchange. The choice of the broker, failover, retries and the cluster check stay in the main thread, which [an earlier estimate](attempts-lost-to-other-workers.md) had assumed would have to move.

| Rejected option | Reason |
|---|---|
| Use the thread only after a handler has been seen to block | The first such handler would still cost the attempts. |
| Send no receive while a handler runs | It would end all concurrency. |
| Always parse the response in both threads | It doubles the parsing for workers that never block. |

The main thread sends a request itself if the thread is missing, as in a bundle, or if the thread's connection fails at once, as when the application has patched only its own `http` module.

**Cost.** Two messages between threads for each receive, and one copy of its response. The thread starts with a client's first worker instead of its first lease, and has connections of its own.
On a loaded machine, in three alternating runs, a worker with a concurrency of 1 made 403 to 603 commits/s instead of 555 to 721, with 0.2 to 0.4 ms more CPU time each. With a concurrency of 256, the difference was within the noise.
HTTP instrumentation of the main thread no longer sees receives.

**Test.** `renewal-thread.test.js`.
