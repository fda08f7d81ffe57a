# Idempotent sends

## Problem

A producer session removes the duplicates of one process's retries. It cannot recognize a send that another process repeats, such as a
redelivered webhook. That needs a stored record per send, and deleting a record must never let its send in again.

## Decisions

| Question | Decision | Rejected |
|---|---|---|
| Request | An ordinary send without a session, with idempotency options. It shares batching and flow control. | A new request type: a broker of the previous release closes the connection instead of refusing. |
| Record key | Route key, namespace, message key, idempotency key. The record follows its key through splits. | |
| Content | CRC32 and CRC32C of the body, delay, TTL and headers in any order, without the tracing headers. | Hashing tracing headers: they differ between attempts. |
| Refusing old sends | Each shard stores a horizon: the latest time of any trimmed record, plus 1. A send created before it, with no record, is refused. | The current time minus the window: a longer window or a clock that steps back would readmit a duplicate. |
| Record time | The store time, clamped between the creation time and the end of its window. | |
| Trimming | Four sweeps per window. A record must be old by both the shard's tick clock and the wall clock. | |
| Absent records | A Bloom filter, shared in code with key state, allocated on first use. | A store read per send (see below). |

The simulator catches both planted bugs, `trim-keeps-horizon` and `split-forgets-horizon`.

## Measurements

`SendBenchmark`, 1 KiB bodies, workers consuming. Three brokers with 1 GiB of heap and the client shared four cores of a busy machine, and
each figure is one run.

| Version | Idempotent sends | Sends/s | Producer sends/s | Ratio | Broker CPU per send, against the producer's |
|---|---|---|---|---|---|
| A read per send | 20 million | 71,081 | 151,875 | 47% | 41.3 against 12.8 µs |
| Bloom filter | 3 million | 113,822 | 142,998 | 80% | |
| Bloom filter | 3 million | 75,154 | 96,104 | 78% | |
| Bloom filter | 20 million | 88,581 | 124,557 (8 million) | 71% | 32.8 against 15.8 µs |

The filter cut reads from 8.7 to 1.2 µs per send. The producer's rate varies so much that the last ratio is not established: against its best
run it is 58%. The rest of the cost is the event loop (16.7 µs), compaction (6.0), checkpoints (4.8) and flushes (1.7). A broker's resident memory
was about 1.7 GB with the filter, and went from 1.58 to 1.71 GB over the run without it.

The first benchmark found a client bug: after a split, 20,000 waiting sends stayed in batches that spanned two shards and timed out. The client
now regroups them.

`tiller scenario idempotent-sends` has replaced `SendBenchmark`. In one run with four cores per broker on a loaded machine, four rounds of 5 million records reached 105, 70, 46 and 84% of the
producer's rate, or 178,000 to 363,000 sends/s. From 6 to 21 million records, the live heap grew by 2 MiB and resident memory by 127 MiB. A run on an idle machine exceeded its time limit of 130 s, and gave no figure.

On a machine of its own, whose host withheld 119 CPU seconds in 210 s, the four rounds reached 64, 71, 66 and 94%, or 237,000 to 296,000 sends/s. **The median of 69% misses the target.**
The live heap grew by 2.5 MiB, and resident memory by 134 MiB, from 1,493. In a profile, records caused a third of the brokers' CPU time: 11% in checkpoints, 9% in flushes and compactions, 3% in reads
and about 9% on the loops. No single step has over 6%, so a larger gain needs checkpoints that bypass the memtable.

Two more runs on a machine of its own:

| CPU time withheld by the host | Ratio by round | Median | Idempotent sends/s | Heap growth |
|---|---|---|---|---|
| 6 s in 120 s | 79, 62, 87, 56% | 70.2% | 263,000 to 372,000 | 3.0 MiB |
| 435 s in 165 s | 87, 29, 125, 68% | 77% | 146,000 to 247,000 | 2.1 MiB |

**The median is at the target, with no margin.** Most of the first run's spread is the producer's, whose trials of 2 to 4 s reached 357,000 to 600,000 sends/s. In a new profile the brokers' cores were 83% busy, with 19% of the
samples on the checkpoint thread and 16% in flushes and compactions. Fusing that thread's four passes over the rows could save at most 5%, and was not built.

## Open

If a leader's clock is ahead for a whole window and sends carry no creation time, the horizon can end up in the future. Sends with a creation
time are then refused until that time. No duplicate is admitted.
