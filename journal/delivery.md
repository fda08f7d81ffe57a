# Delivery

## Problem

A worker may consume 5,000 queues of a shard with 16 credits, and a queue may have 1,000 workers, most without credit on the shard.
Both the arrival of a key and the arrival of credit must cost constant time.

## Options

Compared by reasoning:

| Option | Cost |
|---|---|
| Each queue lists its workers with credit | Every change between zero and some credit touches all the worker's queues. |
| Each worker lists its queues with keys | Every change between zero and some keys touches all the queue's workers. |
| One attachment per pair, in exactly one of the two lists | Whoever finds it useless moves it to the other list: amortized constant. |

## Related decisions

- **Credit is reserved before a run is read.** Reading ahead of credit needs a second pool of loaded bodies, with its own eviction
  when workers leave. With reservation, the reads in flight never exceed the credit.
- **A blocked key is found when it is granted.** Holds and incomplete commits are not tracked in the ready list.
- **The first response waits until the backlog is known,** so a receive without waiting never misses a saved message.

## Reads in flight

A shard reads at most 1,024 messages at a time, so that a cold backlog does not fill the read threads' queue. A queue with no read in
flight is exempt. The first version (1695219) requeued a queue only when its read finished, which allowed one read per queue. No test
of correctness noticed. `tiller scenario failover-storm` did: once reads slowed, a shard's grants fell from about 3,000 to under 200 a
second. The first guesses, an exhausted memory budget and the limit itself, were wrong; per-second logging showed neither was reached.
