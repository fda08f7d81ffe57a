# Where the Java client runs callbacks

Futures, listeners and asynchronous handlers ran on the I/O thread. One that blocked stopped every renewal: with a 2 s lease, a handler
that slept 2.5 s could not commit.

| Option | Result |
|---|---|
| A second thread with its own connections renews while the I/O thread is stalled | Not built. Grants that arrive during the stall would still expire unread, and other handlers could not commit. |
| A pool runs callbacks | Not built. Applications and the load generator rely on their order, and on one thread. |
| Complete a future on the I/O thread if it has no dependents | Not built. A dependent can be added between the check and the completion. |
| **One callback thread, woken once per batch** | Chosen. |

A blocked callback no longer stops the I/O thread, so the waiting callbacks need bounds of their own. A send keeps its buffer space until
its future completes, and a worker withholds credit above 16,384 waiting listener calls.

`workloads/freight.json` at 40,000 sends/s for 12 s, three brokers of 4 cores on a busy shared host. One build with a switch, in three
pairs; the I/O thread variant ran first in each.

| Callbacks on | p50, ms | p99, ms | Broker CPU per commit, us |
|---|---|---|---|
| The I/O thread | 45, 38, 49 | 167, 354, 204 | 84, 88, 90 |
| The callback thread | 34, 33, 32 | 92, 165, 91 | 84, 88, 92 |

Smaller commit batches were expected to cost the brokers CPU; no such cost is visible. The latency gain probably comes from the load
generator's second thread. Peak throughput and the client's CPU were not measured.
