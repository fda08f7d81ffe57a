# Failover and expiry with 500,000 leases

Three brokers of 4 cores and 1 GiB, on disk, with the generator on ten other cores. A run takes 100 s on a machine that was shared by
turns, so **scenario figures are single runs**, not alternating triples. Runs marked * had a profiler attached. `docs/performance.md`
has the final figures.

## A chain of tasks starved the sockets

After `kill -9`, queues stalled for 1,186 ms*. **Wrong guess:** that the new leader waits for its leases. It already served on demand and
scanned them page by page. But in the profile of that second, its loops spent 60% of their time on pages and little on input: Netty 4.2
runs tasks until its queue is empty or 1,000 ms have passed, and each finished page queued the next. Every `scheduleWithin(0)` that
was meant to yield had the same flaw. Netty's property cannot go below 100 ms.

`TimeSlicedLoopGroup` polls the sockets after 2 ms. The stall fell to 460 ms. That build also had send pacing.

After a pause the stall was 2,328 ms* on that build and 2,641 ms on the final one, on a busier machine. Both runs had a collection of about
200 ms. One partition run with the young generation limited to 30% of the heap had none above 93 ms and stalled for 1,964 ms, against
2,304 ms without. That option is not the default, because its cost to the main job was not measured.

## Clients arrived late after a pause

A trace of one pause showed new leaders after 1.0 to 1.3 s, the first commit at 1.9 s, and a first reply on every shard by 2.1 s. We lowered the
silence timeout from 1.5 to 1.2 s. Stalls were 3.20 and 2.18 s before and 2.31, 2.505 and 2.49 s after, not alternated, so no gain is shown.
The lease scan took 40% of the loops' time. We did not pace it, because that would delay ready keys that lie among the leases.

One kill in three stalled for 1.68 s, about an election timeout more than the others, and a zone's isolation had shown second terms
(`fleet.md`). We looked for a race with a build that logged votes. In 12 pauses of a loaded three-broker cluster, every failover
took under 1.5 s, and that build's two kill storms stalled for 0.41 and 0.44 s. The cause is still unknown.

## Scans copied deletions sixteen times

At the end of the expiry storm's drain, other queues waited up to 777 ms*. Each page put up to 4,096 buffered deletions into a tree on the
event loop, and then advanced by the store's 256 rows. It now copies 256, and merges sorted lists of arrays. The spike fell to 45 ms*.

| Loop CPU to scan 200,000 rows, 90% of them deleted in the buffer; alternating | |
|---|---|
| Tree, 4,096 deletions | 1,010, 998, 1,178 ms |
| Linear merge, 256 deletions | 60, 63, 72 ms |

## Late commits filled the read queue

Late commits arrive at about 100,000 a second and each reads its key's row, ahead of the other queues' state reads. `ReadBatcher` now
keeps 256 reads per loop in flight, and queues take turns for the rest.

| Expiry storm | Other queues' p99 | Messages above 100 ms |
|---|---|---|
| Before | 309 ms* | 864 |
| Time slice and linear merge | 145 ms*, 91 ms | 437, 163 |
| The same with `-XX:MaxGCPauseMillis=15` (not kept) | 231 ms | |
| Queues take turns for reads | 68 ms | 72 |
| Expiries recorded only when their queue needs ready keys (744b003, reverted) | 74 ms | 125 |

Deferring expiries saves the late commits' reads, and was expected to help most. These percentiles include 22 s before the first
deadline, which the scenario no longer measures.

What is left coincides with G1's mixed collections: three to five pauses of 15 to 35 ms within 200 ms. A lower pause goal doubled the
number of pauses and hardly shortened them. A young generation of 20 to 30% of the heap spaced them out but lengthened them to 44 ms;
the worst latencies stayed at 200 to 300 ms.

## Idle CPU

An idle broker with 20,000 workers used 0.123 core, 20 to 35 s after its JVM started. About 0.04 is the event loops, mostly Raft
heartbeats, and up to 0.06 was the compiler. Nothing in the profile depended on the number of queues or workers. The scenario now runs its
warm-up before that measurement instead of after it; the broker did not change.
