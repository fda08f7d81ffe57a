# Threads on four cores

## Problem

With packed frames and shared buffers, the kernel and wake-ups are a broker's largest cost. We asked whether loop pacing and the flush
interval still pay, and whether another transport, thread count or JVM option would.

## Method

`freight.json` on three brokers of 4 cores, with data on tmpfs unless stated, while builds ran on other cores. Separate runs differ by about 10%, so
`threads-options.patch` switches options every 2 s within one run. Each figure is one such step. CPU is per commit, from the scheduler's
statistics for each thread.

## Loop pacing stays

| Commits/s | Minimum iteration | Loops' CPU, µs | p50, ms |
|---|---|---|---|
| 60,000, on disk | Adaptive, up to 1 ms | 78, 80 | 8.6, 11.3 |
| | None | 94, 92 | 11.1, 10.4 |
| 120,000 | Adaptive, up to 1 ms | 48, 45, 48 | 16.4, 12.7, 15.4 |
| | Always 0.5 ms | 48, 48, 48 | 13.9, 14.1, 17.8 |
| | None | 66, 60, 64 | 13.6, 13.8, 16.8 |
| 200,000; the first round was catching up | Adaptive, up to 1 ms | 31, 29, 32 | 92, 33, 31 |
| | Adaptive, up to 0.5 ms | 34, 31, 31 | 159, 23, 25 |
| | None | 31, 32, 35 | 79, 40, 29 |

We had expected to delete it. An unpaced loop spends the spare CPU on smaller batches, and then waits longer for a core.

**Unexplained:** unpaced runs at 120,000 commits/s start at a p50 of 6 to 8 ms, with 1.2 to 1.5 frames per commit. Both runs that lasted longer changed after
about 19 s of load to 13 ms or more and 0.6 frames, and stayed there. Neither pacing, frame spacing nor any option below changed them back.

## Replication connections follow their shards

A connection used to be read on the loop with the sender's index, which assumes that brokers assign a shard to the same loop. In three
profiles, about none, 60% and 84% of the time in peer messages followed a hand-off between loops. We let the receiver move a connection to the loop that
handles most of its frames. In the third case, at 2,000 commits/s, that share fell to about a quarter, and signalling between loops from 5.5% to 4.6% of the profile.

Timing showed no gain: at 120,000 commits/s the loops used 49.6, 47.1 and 47.5 µs before and 48.4, 45.4 and 47.8 after. We did not
check whether that run's loops were already aligned. The change was reverted: `threads-loop-affinity.patch`. The figures of 272a8da and 0ad8c22 include it. It may matter where brokers of a larger cluster hold different shards, and so cannot be aligned. It was not timed there.

## Options that were not adopted

| Option | Load, commits/s | Result |
|---|---|---|
| Three loops, one run | 200,000; 250,000 offered | 30 µs instead of 34 in the loops; but it reached 233,000 at p99 2.5 s, and four loops 250,000 at 175 ms |
| Native epoll, unpaced, two pairs of runs | 120,000 | Loops 56 to 59 µs against 63 to 66 with NIO; then 58 to 61 against 54 to 56 |
| io_uring, unpaced, one run | 120,000 offered | Fell behind, at 46,000 and 76,000. We did not find out why. It also needs a buffer per read: a first run with the shared one corrupted frames. |
| Flushes 0.6 ms apart instead of 0.2 | 120,000 | Flusher 2.7, 2.6, 2.6 µs instead of 3.3, 3.4, 3.4; p50 16.4, 17.7, 21.4 ms instead of 15.8, 16.1, 14.7 |
| No flush interval | 4,000, on disk | p99 5.1 and 13.3 ms instead of 4.5, 6.3 and 9.9 |
| One or four uncommitted batches instead of two, unpaced | 60,000, on disk | One fell behind in one of two steps. Four: 97 and 104 µs instead of 94 and 86; p50 8.0 and 8.4 ms instead of 9.0 and 11.3 |
| Polling after 0.2 ms of tasks instead of 2 ms | 120,000 | The same CPU; p50 16.0, 16.6, 21.6 ms |
| Huge pages and larger heaps for `malloc`, unpaced, one run | 120,000 | Loops 60 to 64 µs instead of 63 to 66 |

Readers used 0.2 to 0.4 µs per commit and the collector under 1, so we tried no other reader count or collector. Connections of clients stay on
one loop, because each carries requests for all shards.
