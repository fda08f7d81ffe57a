# Tails: waiting messages without key rows

With workers 10 s behind (`workloads/freight-lag.json`), a commit cost about 150 µs instead of 40. Threads outside the loops took 83-91 µs of it.
A waiting message had a key row and a message row at random positions on three replicas, a read of the absent key row when it was sent, several
visits of `KeyPager`'s scans, a random read, and two tombstones.

## Options

The first design kept one ordinary row per message, and gained little. The second, which is in the product, uses the store's lists.

| Question | Choice | Rejected |
|---|---|---|
| How a waiting message is stored | An append to a list, and one trim for many messages | An ordinary row under consecutive positions, measured below: it still had a tombstone and write-buffer work on three replicas. Chunks of many messages: an entry has only a few messages of each queue. |
| Admission | The key row names the list's row. Two keys are ready at a time, so the row is usually written first with its lease. | A copy of every message, which logs each body again. A window of up to 1,024 ready keys, which wrote each key row once more. |
| Knowing what to trim | A bitmap of admitted positions in the leader. A new leader sets all bits, and the copying of stragglers clears the wrong ones. | A sweep of the key rows at each election, with every referring key kept in memory |
| Stragglers | Copied by age alone, after 10 to 20 s | A ratio of garbage, which needs a second rule for idle queues and new leaders |
| Splits | Eight partitions by route key, merged by arrival number. A split's key moves to a partition's end. | One list, which a split must copy whole. A list that both halves share and filter: each half would have the whole size, so splits by size would not converge. |
| The number of partitions | One for each 500 messages/s at the tail's start, up to eight | Always eight: with reads of 8 rows, RocksDB's seeks took 5.8% of all CPU time, and then 3.3%. |
| Memory for prefetching | A budget of its own, taken from that of cached keys | 3/8 of the budget for runs, which 160,000 commits/s would have filled |
| Few keys with many messages | With under 64 leases, such a queue keeps ordinary rows | A tail, whose runs have one message. Counting keys while draining, which would write the whole backlog twice. |
| Peek and key listing | In order of route keys, from an index whose fingerprints start with the route key's hash | The key rows and then the tail, which missed a message that was admitted between two pages |
| `deliverable_keys` | A scan of the index, of at most 131,072 messages per partition | An exact count needs a record per waiting key, which is the cost that tails remove. |

Only the two designs were built. The other options were rejected by reasoning.

## Measurement of the first design

The change alone against its parent 1897cb4c, alternately on an idle machine: three brokers of 4 cores, 30,000 sends/s offered, 25 s of warm-up and 20 s measured.
Every run verified all effects. The runs are short, and the measured build precedes two rebases.

| | Parent | Tails |
|---|---|---|
| CPU per commit, µs | 164.5, 150.4, 141.9 | 117.5, 130.2, 131.4 |
| Disk per commit, KB | 15.8, 18.0, 16.3 | 14.7, 15.0, 17.8 |
| Commits/s, thousands | 57.1, 57.7, 61.2 | 57.5, 54.7, 59.8 |
| Sends/s, thousands | 24.9, 22.9, 24.0 | 15.2, 14.2, 26.1 |
| Read threads, µs | 23.0, 27.2, 22.9 | 10.2, 12.0, 13.4 |
| RocksDB's compactions, µs | 21.3, 21.5, 28.7 | 11.8, 11.8, 16.5 |
| RocksDB's flushes and checkpoints, µs | 47.0, 37.1, 30.9 | 28.0, 28.6, 34.7 |
| Loops, µs | 60.9, 53.7, 51.5 | 41.9, 46.6, 55.5 |

Thread times are a sample of 15 s divided by the offered 60,000 commits/s. Neither build held the offered sends. Two runs with tails accepted fewer of them in the
measured time, which also lowers their cost per commit, although all six runs stored 1.13-1.29 million messages in all. The cause was not examined; the bodies' second
write to one shared disk is the suspect. The third pair is the fairest: 7% less CPU, and 40% less for reads and compactions. The rate did not rise.
The target of 160,000 commits/s at 65 µs and 10 KB is far off.

At 8,000 commits/s on a loaded machine, both builds took about 340 µs and 21 KB, so such runs show nothing.

### With values that stay in the log

The same setup with 15 s measured, on top of the patch that leaves large values in the log, and with `TAIL` among its referenced tables.

| | That patch alone | With tails |
|---|---|---|
| CPU per commit, µs | Timed out after 88 s, 160.5, 201.1 | 126.7, 147.1, 164.4 |
| Disk per commit, KB | 10.8, 17.6 | 12.8, 11.2, 13.1 |
| Commits/s, thousands | 56.4, 24.1 | 30.0, 50.3, 38.2 |
| Longest stall, s | 1.4, 1.5 | 12.3, 4.7, 11.8 |
| Slow flushes | 9, 20 | 27, 12, 15 |

Both builds held 30,000 sends/s for 15-35 s, and then sends and commits fell together, with slow flushes and, in most runs, reads that waited 3-11 s. So the fall of the sends
is not particular to tails, and the shared disk is the likely limit; no disk counters were taken. **The stalls are far longer with tails**, for an unknown reason. The first measurement had none above 2.5 s.

The cause of those stalls was not isolated. Each scan of that design applied all held entries and searched the write buffers, and lists do neither.

## Measurement of the second design

`freight-lag.json` on three brokers of 4 cores, with the data on tmpfs. The first three runs shared the machine with other work, so they locate costs and are no timings.
Each is one run, and verified all effects.

| Build | Offered commits/s | Reached | CPU per commit, µs | Of that: loops; readers; checkpoints and RocksDB | Bytes per commit, KB |
|---|---|---|---|---|---|
| Tails on ordinary rows, with a deletion for each | 80,000 | 77,000, and 15% of the sends were skipped | 83 | 38; 8; 29 | 13.0 |
| On lists | 120,000 | 119,000, and 3% were skipped | 63 | 42; 8; 5 | 10.0 |
| With fewer partitions and their own memory | 140,000 | 140,000 at the full lag for a minute | 63 | 45; 6; 6 | 9.8 |

Admission takes 2% of the CPU time and appends 1.8%, including the copy of the body. The rest of the gap to `freight.json` is the third replica's copy
of each body, in sockets and the log, and the read. The key table takes under 1.5%, so it was not flattened.

**160,000 commits/s was not held at the full lag** in any of three runs, two of them on an idle machine. The sends fell behind while the JIT compiled the commit path. Flow control then
finishes before it admits, so the sends stayed at 12,000-67,000/s while the workers used up the backlog. The best step had 149,000 commits/s at 65 µs, with a backlog of 400,000 instead of 1.6 million.
The last of these runs also reported a stall of 10 s. Its measurement began 8 s after the start, within the workers' initial lag, which probably explains it.

`freight.json` at 380,000 offered commits/s on tmpfs, in steps of 10 s, alternating with a build that starts no tail. The host withheld CPU time, and the rates follow that, so no difference is shown.

| | Commits/s, thousands | CPU per commit, µs | Seconds withheld, in runs of |
|---|---|---|---|
| Without tails | 269, 228, 275 | 41, 45, 39 | 16, 54, 7, of 58 s each |
| With tails | 213, 236, 315 | 47, 43, 35 | 144 of 114 s, 101 of 168 s, 49 of 217 s |

Scenarios, one run each:

| Scenario | Result | Target |
|---|---|---|
| `idle-backlog`, scale 0.5 | 79.9% of the rate alone | 80% |
| `cold-drain`, scale 0.4, on disk | 41,000-120,000 commits/s per 5 s; stopped before its verdict | 160,000 |
| `backlog-leases`, scale 0.6, on tmpfs and a shared machine | A stall of 0.7 s | 2 s |
| The same in full, on disk, twice | 3,000-116,000 commits/s per 5 s; stopped before its verdict | 2 s |

## What went wrong

- At first a page was due after a number of grants. A hot key's messages filled those pages, and a new key behind them waited for 150 grants. The count now falls only when a key gets its first message.
- Admission for a queue without workers would copy the messages of every key that has two. It waits for a subscription.
- Seed 4104684 of the first design was a move that never finished: after 120 s the learner still had no snapshot of a shard of 630 KB, which kept growing.
- A split removed the child's partitions from memory, although reads of the old leader still ran until that batch had committed. One seed in 1,200 found it.
- Three new fields made a key's entry 24 bytes larger, so 483,000 leases fitted in 1 GiB of heap instead of 514,000. One is gone, and another shares a field.
- The quota's scan counted committed rows that were not yet trimmed, and did not repeat. Three seeds in 500 found it.

## Pages share a scan of the index

Each page of a peek, a key listing or a state sweep read its partition's whole index, so reading a backlog took quadratic time. A scan now keeps the entries of the next
64 pages' route keys, and later pages read only what has arrived since. A peek of 10,000 out of 2 million messages, on one broker of a busy machine, took 4.2, 3.1 and 3.7 s of the
broker's CPU time before, and 4.8, 1.9 and 2.3 s after, with the same output. The first runs include the JIT, and the builds did not alternate. Rows are still read one at a time, eight at once.

## Scenarios on a contended machine

`sends-beside-a-backlog.md` and `idle-backlogs.md` have later changes. Each run below verified all effects, but shared its cores and disk with test suites, so **none is a timing**.

| Scenario | Result | Target | The longest waits |
|---|---|---|---|
| `cold-drain`, scale 0.4 | 91,000 commits/s; seconds at 36-159% of the mean; live sends p99 725 ms | 160,000; 75-125%; 100 ms | The load process lacked cores. Hot keys made 15-20% of the messages be copied out of tails. |
| `backlog-leases`, scale 0.6, twice | Stalls of 4.7 and 9.6 s | 2 s | Collections in the load process; then full write buffers behind flushes of 3.7 s |
| `overload-recovery`, scale 0.35, tmpfs | 63% of the peak; the backlog grew in 5 of 9 intervals | 90%; none | The load process lacked cores. |
| `failover-storm` | A stall of 1.7 s | 0.75 s | Reads of 0.9 s, and a load process that lacked cores |

Three runs on an idle machine were stopped by too short a timeout, while the host withheld 94 to 356 CPU seconds from each. Their loads ran at 2,000-186,000 sends/s.

## What remains

- `KeyPager`'s cycles and `OldestMessageFinder` stay, because backlogs of earlier formats, splits inside a partition, redrives and idle queues still leave key rows outside memory.
- A partition is divided only when it is empty. After at most three halvings of a queue with a standing backlog, the next split copies a shard's whole tail. So does the first split of a tail that began slowly, with one partition.
- A backlog of over 32,768 keys in one shard, each with many messages, gets shorter runs than before.
- One page in 64 of a peek or a key listing reads a partition's whole index. Every page also reads each waiting unkeyed message that shares a route key with it.
