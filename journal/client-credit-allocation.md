# Credit allocation, runs and handler threads

## Problem

A worker may have 16 handler slots and queues on 600 shards. It must never be sent more than it can run, no message may wait
while it has a free slot, and on a large fleet every extra packet counts.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Full credit at every shard | A burst sends 600 times the capacity, and those messages wait while other workers are idle. |
| Rotate credit among shards on a timer | Idle workers cause traffic, and a message waits for the rotation. |
| Request a grant after each hint | Every message pays one more round trip and flush, since its grant cannot share the send's. |
| Subscribe everywhere; leave credit where it was last used; move it on a hint | Chosen. |

A freed slot goes first to shards that report a backlog, in turn, and otherwise back to its origin, where the update shares
the commit's frame. Credit is recalled, from the least recently used shard, only if a backlog exceeds the free slots. Three
details each prevent a failure:

- A shard that reported a backlog keeps its credit for 20 ms. Otherwise two backlogged shards could each have the credit
  recalled before they use it.
- An unanswered recall counts for only 20 ms. Otherwise one silent shard would stall the worker's other queues until the
  connection times out.
- Shards without credit are topped up only if there are at least two slots per shard. With fewer, each top-up causes the
  next recall.

The cost: with fewer slots than shards, a message at a shard where no worker has credit waits for a hint, a recall and a
second flush. Each shard also holds one subscription per worker of its queues.

`CreditAllocatorTest` checks the capacity bound and the absence of waiting on 300 random schedules against model shards.

## Runs

The worker asks for as many messages of one key as its handler finishes in about 20 ms, and commits them together. If a run
takes four times that, the finished prefix is committed and the unstarted rest is returned.

One client on 8 cores; three brokers on 12 other cores with data on tmpfs, which makes a round trip far shorter than on a disk;
2,500-byte bodies; handlers that set 64 bytes of state and have no outputs. Three short runs after one warm-up, on a shared host:

| Work | Commits per second | I/O thread CPU each |
|---|---|---|
| One key, runs of 1 | 1,470-1,740 | 73-105 µs |
| One key, runs of up to 256 | 133,000-144,000 | 0.8-1.1 µs |
| Distinct keys, inline handler, concurrency 2,048 | 159,000-254,000 | 3.0-6.1 µs |
| Distinct keys, blocking handler on a cached thread pool, concurrency 256 | 68,000-85,000 | 11.2-14.2 µs |

## Handler threads

The largest entry in the profile of those runs, 13% of the samples, was `pthread_cond_signal`: the I/O thread woke one pool
thread per message. `HandlerPool` instead has at most four threads waking at a time, and each wakes a successor. The two pools
were timed alternately, three times each after a warm-up, at concurrency 256. The host was heavily loaded (load average 89 on
32 cores), so the CPU figures mean more than the rates.

| Handler | Pool | I/O thread CPU each | Process CPU each | Commits per second |
|---|---|---|---|---|
| Instant | Cached | 13.8, 12.6, 12.0 µs | 22.4, 23.9, 21.0 µs | 23,200, 21,800, 29,600 |
| Instant | `HandlerPool` | 11.2, 11.7, 9.3 µs | 19.5, 18.2, 14.5 µs | 26,300, 24,300, 32,000 |
| Sleeps 3 ms | Cached | 24.5, 24.4, 20.3 µs | 68.0, 66.0, 56.7 µs | 14,200, 18,100, 19,500 |
| Sleeps 3 ms | `HandlerPool` | 18.6, 18.6, 15.2 µs | 63.3, 65.7, 57.0 µs | 19,500, 18,700, 17,100 |

The I/O thread saves 7-25%. I expected it to come close to the inline handler, and it did not.
