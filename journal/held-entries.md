# Held entries

## Problem

Encoding mutations and applying them to three write buffers took about 13 µs per commit; the budget was 3. Each replica copied every
body into its buffer, hashed its key, and removed it again milliseconds later.

## Options

| Option | Result |
|---|---|
| The service passes the position of a row's last write with each delete or put | Not built. A stale position would cancel the wrong pair and lose or revive a row. Reads by key would still need an index of held rows, or would apply them all, and the main job reads by key for every message. |
| **The leader finds the previous write in a hash chain, and logs the distance** | Built. Only the leader hashes, every caller benefits, and lookups see uncommitted writes. |
| A deletion without its key | Unsound. Replicas checkpoint at different times, so one may hold the row only in RocksDB. |
| Holding for a fixed number of ticks | Not built. 500 ms at the target rate is over 300 MB per broker. |
| **Holding until an entry's inserted rows are deleted, at most 500 ms** | Built. Memory follows the messages' lifetime. Rows under 64 bytes are not awaited, or one new producer session would hold all later entries. |

A mutation never replaces a deletion. An insert is therefore true to its name on every replica, whatever was omitted from its log.
A checkpoint applies the held entries but keeps their marks, so the [third copy](deferred-replication.md) can still omit those bodies.

## Measurements

`freight.json` at 100,000 commits/s on three brokers of 4 cores, one profiled run each. The share is that of all broker CPU samples in
the encoder, the index, held entries, write buffers and deferral. Runs in different groups have different bases.

| Group | Change | Share | CPU µs per commit | Disk KB | Network KB |
|---|---|---|---|---|---|
| 1 | Rows written in place, applied at once | 18.5% | 71.8 | 7.2 | 7.8 |
| 1 | Held entries | 13.3% | 68.2 | 6.5 | 7.1 |
| 2 | Held entries (`1b787fc`) | 13.2% | 69.1 | 6.6 | 7.2 |
| 2 | Packed descriptors; index links and key comparisons in groups | 11.7% | 70.9, with 5 s of stolen CPU | 6.5 | 7.2 |
| 2 | No reference store per mutation | 11.1% | 68.3 | 6.6 | 7.2 |

The layer now takes about 7.5 µs, of which 0.7 builds checkpoint batches, so the budget is missed. The totals of group 2 differ by less
than their noise. Writing rows in place was not timed by itself.

`RowsBenchmark` runs seven mutations per commit on one replica, with 8,000 live messages. The last two of four rounds, in ns per commit:

| Variant | Encode | Seal | Apply |
|---|---|---|---|
| `1b787fc`, nothing held | 366-371 | 169-172 | 1,502-1,518 |
| `1b787fc` | 962-1,038 | 859-927 | 764-809 |
| Packed descriptors, grouped index work | 827-877 | 734-797 | 635-671 |
| No reference store | 700-716 | 608-623 | 511 |

## What we got wrong

- Holding saves the leader almost nothing. It writes each entry into memory that has left the cache, and compares each deleted key with a
  cold one. The gain is on the followers.
- Three varints per descriptor took 3.5% of a broker, about 17 ns each. Five packed bytes are as small.
- That left 2.4% in the decoder, which stored an enum in a field for each mutation. We attribute this to G1's barrier for references in
  old objects; with an int it is 1.4%.

The rest is mostly cache misses: the leader's index (2.7%), and the slots and records of surviving rows (2.3%).
Prefetching each entry's surviving keys, slots and records (`held-entries-prefetch.patch`, against `d8ad7dd`) gained nothing in
`RowsBenchmark`: 836-842 ns to apply against 725-745, in a run whose unchanged steps were also 7-13% slower. It was not tried in a broker.

## Other loads

The parent of `1b787fc` against the last variant above, on tmpfs, one run each unless two are shown. All runs were verified.

| Load | Measure | Before | After |
|---|---|---|---|
| A backlog of 250,000 beside 40,000 sends/s, with a broker killed | Drain s; CPU µs per commit; peak JVM GB | 20.6; 124; 2.40 | 17.9; 111; 2.38 |
| 256 KiB payloads, 300 sends/s | CPU µs per commit; p99 ms | 4,375; 9.3 | 4,480; 9.9 |
| The same at 2,000 sends/s, which overloads both | CPU µs per commit; p99 ms | 3,165; 4,129 | 3,097; 3,572 |
| 45,000 sends/s, with a broker killed | Longest stall ms | 699, 823 | 871, 547 |
| | p99 ms | 1,983, 3,293 | 2,343, 3,457 |
