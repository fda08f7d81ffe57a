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
  when workers leave. With reservation, the depth of reads in flight equals the credit.
- **A blocked key is found when it is granted.** Holds and incomplete commits are not tracked in the ready list.
- **The first response waits until the backlog is known,** so a receive without waiting never misses a saved message.
