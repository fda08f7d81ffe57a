# Attributing latency

## Problem

On 200 brokers, p99 was 9 to 48 s with a core idle on the median broker, and the result named no shard or stage. Finding the send
throttle took two more runs with logging patched in. The answer must include work that never finishes, fit in a 150 KB file per load
part, and cost under 2%.

## Options

| Option | Outcome |
|---|---|
| Timestamps on sampled requests, through the protocol and the log | Not built. A stalled request yields no sample, and every queue that a request passes must carry its trace. |
| A histogram per stage and shard | Not built. It needs a clock read per message, and cannot say which waits the slowest messages met. |
| Poll the age of each stage's oldest work, and join that with each message's longest segment | Chosen. A stage costs one line, and the brokers read the clock once per batch. |

A payload carries its longest segment so far, so the last stage can attribute a wait of the first. Messages are sampled per power of two
of their latency, with weights, because all of one part's messages can be among the slowest 1% of the run.

## Injected faults

| Fault | Attribution |
|---|---|
| None, 4,000 sends/s on three brokers | 97% of the slowest 1%: `flush` |
| SIGSTOP of broker 2 for 600 ms | 74% `loop, broker 2`, and the longest stall; see the second item below |
| SIGSTOP of load part 1 for 600 ms | 100% `client_loop, part 1`, with a scheduling delay of 612 ms |
| Syncs of up to 6 s in `tiller chaos` | The 6.3 s stall: `flush`, 6,001 ms |
| The send throttle on 24 brokers, 200,000 commits/s offered | 80% `admission`, 65% on one shard: `admission 4455 (> replication 298)` |

`AttributionScenarioTest` repeats the pauses, a slow disk, a silent leader and too few workers in simulated time.

## What failed

- An election counted only while a replica knew no leader. A vote is often shorter than the 20 ms interval, so a 1.3 s failover had
  no sample. It now starts with the leader's silence.
- A shard reports only the destination of its oldest transfer. With a stopped broker, 26% of the slowest messages were therefore
  attributed to their healthy source shard. An output's own destination now stays a candidate.
- The age of a queue's next message includes its wait for its key, so the wait for a grant is bounded by how long the queue has had a ready key.
- 400 client waits per part were too few on 24 brokers: sends of 8 s had no wait beneath them. Parts other than 0 now keep 3,200, and a
  growing wait is one entry. To make room, the table of one of 112 parts shrank from 128 to 46 KiB.

## Cost

`freight.json` on three brokers of 4 cores and tmpfs, on a busy shared host: 7320302 against 9c0b9dd, which also has 17 unrelated commits.

| Measurement | Before | After |
|---|---|---|
| Alternating: CPU per commit at 70,000 commits/s | 106.5, 96.6, 99.4 µs | 108.3, 102.1, 99.6 µs |
| Alternating: peak, thousand commits/s | 137, 182, 154 | 129, 144, 157 |
| Both at once on the same cores, 120,000 commits/s each | 46.4, 47.6 µs | 46.9, 48.0 µs |
| The same at 36,000 commits/s each | 136.6, 137.5 µs | 141.9, 140.5 µs |

Alternating runs of one commit differ by a third, so they cannot resolve 2%. Simultaneous runs share the noise: the cost is 0.7 to 1.0% under
load, and 2 to 4% at the low rate. In Flight Recorder profiles at 90,000 commits/s, sampling and metrics had 30 of the brokers' 5,368
Java samples (0.6%), and 17 of the load generator's 730 (2.3%).
