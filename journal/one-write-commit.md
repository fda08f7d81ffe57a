# A commit with one write of the body

## Problem

The outbox writes a remote output's body to two logs, which is a third of the main job's log bytes. Staging saved that write for a
further round trip, so a rate threshold switched between the two (`staged-outputs.md`).

## Options

| Option | Writes of a body | Flushes before the reply | What a failed source blocks |
|---|---|---|---|
| Outbox | 2 | 2 | Its own keys |
| Staging, last in commit 5281f5d | 1 | 3 | The same |
| Prepare, and let the destination's write decide | 1 | 2 | The same. Its new leader needs three more flushes before it transfers to a destination that has a prepare. |

The third was built; `docs/internals/queue-internals.md` has its rules. Staging is deleted, although it also served forwarded sends and outputs
for several shards. Those now always use the outbox.

## Choices within it

| Question | Choice | Reason |
|---|---|---|
| A run's commit with several outputs | Prepared if all go to one shard, as one indivisible transfer | The row needs only the first output's route key: a shard that stored any of them stored all. [A restore breaks that](bugs/restored-prepare-loses-outputs.md), so they must now have one route key. |
| The destination splits between them | Fall back, and send nothing until that has committed | The model loses an output without either half of this rule. |
| A transfer fails | Fall back at once | Every resend then comes from a row, and a dead destination holds no memory. |
| Records wait for the destination | Use the outbox from the start | A prepare would only fall back later, and write its state twice for nothing. |
| Where the bodies wait | In a pooled copy per commit | One slice would pin its whole frame, which the limit could not count. |
| When the fence rises | Only on a watermark query | A deposed leader's transfers do no harm until a prepare may be dropped. |

## Checks

`model/run full one_write_commit` takes a minute on two cores. The rules hold with up to three leaders or four positions, a split and a
repeated request; the largest search has 3.7 million states. Each of 15 mutations is caught within 1,400 states. Three of them remove
rules that the first design lacked: the two for split destinations, and that a query waits until its epoch has committed.

Faults at random times left only 37 prepares to recover in 300 simulator seeds. Half of the seeds now also transfer a source's leadership
while its transfer is in flight, which gave 2,181 in 3,000 seeds. Seed 2 catches both planted bugs, a missing fence and an unblocked stream.

One planted bug exposed a real one. Recovery ran a waiting retry before it had removed the dropped group, so a retry with an output for
another shard halted the broker. The blocked stream had hidden that for every other retry.

## Measurements

Three brokers of 4 cores shared one disk, on a 32-core machine that also ran builds. Each value is one run of 4 or 5 s, and every run
verified all effects. The host withheld up to a fifth of the CPU time, so **bytes are reliable here, CPU time roughly, and latency is not**.

### Prepared commits against staging, on `freight.json`

| Offered sends/s | Measure | Staging | Prepared |
|---|---|---|---|
| 110,000 | Commits/s, thousands | 101, 123 | 121 |
| | CPU per commit, µs | 66, 67 | 58 |
| | Disk; network per commit, KB | 10.0, 9.9; 10.0, 9.7 | 9.0; 9.5 |
| 50,000 | p50 / p99, ms | 2,540 / 10,600 | 47 / 137 |
| | CPU per commit, µs | 74 | 71 |
| | Disk; network per commit, KB | 10.8; 10.5 | 7.8; 8.1 |
| 2,000 | p50 / p99, ms | 5.6 / 17 | 6.9 / 21 |
| | CPU per commit, µs | 595 | 681 |
| | Disk; network per commit, KB | 13.3; 9.7 | 11.8; 9.1 |
| | Frames per commit | 6.6 | 8.7 |

The staging run at 50,000 lost more CPU time to the host and built a backlog. Without one it writes 7.6 KB, so the two are equal in bytes
there. At 30,000 sends/s, where staging is off, prepared commits wrote 6.9 KB and sent 7.6 KB; `staged-outputs.md` has 9.7 and 9.1 for the outbox.

Of one broker's bytes for other shards, 92% were prepared at 50,000 sends/s and 86% at 110,000, which is overload. The rest
used the outbox, and none fell back.

### Finishing with the next batch

The wrong guess was that the protocol costs nothing at low rates. Its finish was a log entry of its own, a fifth one per send. Nothing waits
for that entry, so it now joins the next batch.

| At 2,000 sends/s | Own entry | Next batch |
|---|---|---|
| Frames per commit | 8.4 | 7.4 |
| CPU per commit, µs | 770 | 689 |
| Disk per commit, KB | 13.9 | 13.0 |
| p50 / p99, ms | 2.7 / 19 | 2.6 / 18 |

At 10,000 sends/s it saved no frames.

### Packed outbox rows and transfers

A record was a Protocol Buffers tree that was rebuilt for its row and parsed from a heap copy at the destination. Its content is now one
range of bytes, copied from the request to the row, from there to the frame, and from there to the message's row.

| `named-producers.json` at 50,000 sends/s, on tmpfs | Trees (1c5df8a) | Packed |
|---|---|---|
| Heap allocation per commit, KB | 15.3 | 5.6 |
| CPU per commit, µs | 83 | 78 |
| p50 / p99, ms | 62 / 169 | 32 / 82 |

### Workloads that lost staging

These compare whole releases, so they include every other change of the data path.

| Workload | Offered commits/s | Measure | 0.1.0 | Now |
|---|---|---|---|---|
| `named-producers.json` (d8ad7dd with the deferred finish) | 100,000 | Commits/s | 91,000 | |
| | 140,000 | Commits/s; p99, ms | 75,000; 4,489 | 144,000; 387 |
| | | Disk per commit, KB | 10.8 | 8.8 |
| | 190,000 | Commits/s | | 141,000 |
| `fan-out.json` (5ae2fa3) | 100,000 | p50 / p99, ms | 123 / 301 | 24 / 83 |
| | | CPU, µs; disk, KB, per commit | 79; 9.6 | 63; 11.7 |
| | 160,000 | Commits/s | 103,000 | 89,000 |
| | | Disk per commit, KB | 10.3 | 13.7 |

**Fan-out is 14% slower than 0.1.0 in overload**, and writes a third more. Both overloaded workloads wrote 1.2 to 1.3 GB/s, so the shared
disk is the likely limit; that was not verified.
