# Tails: waiting messages without key rows

**Not in the product.** The code is in [tails.patch](tails.patch), against commit 83016dc8, with its tests and its part of `docs/internals/queue-internals.md`.
It adds a stored format and has shown no higher rate.

With workers 10 s behind (`workloads/freight-lag.json`), a commit cost about 150 µs instead of 40. Threads outside the loops took 83-91 µs of it.
A waiting message had a key row and a message row at random positions on three replicas, a read of the absent key row when it was sent, several
visits of `KeyPager`'s scans, a random read, and two tombstones.

## Options

Only the chosen option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Rows by key that are written without a read, and an index by arrival | Inspection and splits stay simple, but the two rows and the random read remain. |
| Chunks of many messages | A log entry has only a few messages of each queue, so a chunk needs a second write of its bodies or a later reply. |
| Admission copies every message to a message row | Simplest, but it writes each body to two more logs. |
| Admission writes a message row that refers to the tail | It never copies, but a split must then find every reference. |
| Several tails per queue, by range of route keys | Splits at their boundaries would be free. Reads get shorter, and the tails must be merged by age. Worth trying next. |
| Inspection first admits the whole tail | One mechanism, but a peek of a large backlog would take minutes and rewrite it. |
| **One row per message under consecutive positions; the key row refers to the row of its first message; an index of key fingerprints** | Chosen. It needs no new operation of the store. Each row still has a tombstone, though they are written in order. |

## Measurement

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

## What went wrong

- At first a page was due after a number of grants. A hot key's messages filled those pages, and a new key behind them waited for 150 grants. The count now restarts only when a key gets its first message.
- Admission for a queue without workers would let a peek, which loads the queue, move messages behind its own cursor. It now waits for a subscription.
- A page of copies must stop at a full batch.

## Checks

`tiller chaos` passed once, with 5 s of lag, 4 power losses, 4 kills, moves and splits. The simulator catches the planted bug `message-overtakes-tail` at its fourth seed.
Of 1,500 seeds of an early build, 15 exceeded the entry size check, which then ignored the copies of topics, and one hit a race in the quota scan; both have since been fixed on their own. In one,
a move never caught up with its shard's writes, of which tail rows were under 7%. Of the next 1,000, one had the quota's symptom.
Of 1,000 on the patch's base, seed 4104684 failed because a paused broker was not drained, which was not examined.
`DeliverableKeysTest`, `OldestAgeTest` and `QueueReportScenarioTest` test scans of key rows, so the patch keeps tails from starting in some of their cases.

## What remains

- Explain seed 4104684 and the long stalls, and measure with a disk per broker.
- `KeyPager`'s cycles and `OldestMessageFinder` stay, because backlogs of earlier formats, splits and redrives still produce many key rows.
- A split inside a queue copies its whole tail first. All rows of a tail have one route key, so they do not guide the choice of a split key by size.
- A key whose messages are far apart in the tail gets shorter runs than before.
- A description of a key reads 8 bytes per waiting message.
- Not measured: `freight.json`, in which no tail starts while keys wait under 500 ms; a queue beside an idle backlog.
