# What the fixes of protocol 3 cost

Commits 14245a5 and d8129efe alternated three times on an otherwise idle virtual machine with 32 cores, with the command of the
[short runs](performance-of-earlier-releases.md#short-runs). Every run verified its effects. The host withheld 22 s of CPU time from the first run of 14245a5,
and at most 2.1 s from any other.

| | 14245a5 | d8129efe |
|---|---|---|
| Peak, thousand commits/s | 213, 228, 252 | 240, 245, 247 |
| p99 at 2,000 sends/s, ms | 16.5, 10.1, 9.2 | 9.6, 9.9, 9.8 |
| p99 at 100,000 commits/s, ms | 182, 36, 30 | 34, 31, 39 |
| p99 at 160,000 commits/s, ms | 92, 60, 43 | 60, 70, 50 |
| p99 at 200,000 commits/s, ms | 272, 418, 522 | 852, 98, 363 |
| Broker CPU per commit at 160,000 commits/s, µs | 50, 51, 46 | 50, 49, 49 |
| Heap allocation per commit at that rate, KB | 3.3, 3.4, 3.6 | 3.7, 3.7, 3.7 |

Only the allocation is worse in every run. An earlier comparison with 9475eea7 had peaks of 242, 248 and 239 against 245, 244 and 246.
Five-minute runs, larger clusters and clusters with one replica were not measured.

## The later fixes

The same comparison with 63308f56 ran on a busy host, which withheld 759, 68 and 56 s of CPU time from 14245a5, and 106, 182 and 38 s from 63308f56.

| | 14245a5 | 63308f56 |
|---|---|---|
| Peak, thousand commits/s | 91, 240, 236 | 222, 183, 217 |
| p99 at 2,000 sends/s, ms | 602, 13.5, 8.7 | 10.2, 37.6, 10.8 |
| p99 at 100,000 commits/s, ms | 11,207, 69, 52 | 41, 104, 38 |
| p99 at 160,000 commits/s, ms | 16,318, 100, 46 | 69, 74, 61 |
| p99 at 200,000 commits/s, ms | 14,418, 1,245, 139 | 287, 211, 4,555 |
| Broker CPU per commit at 160,000 commits/s, µs | 64, 49, 47 | 51, 50, 51 |

Without the first run, the peak is lower in every run, by at least 6%. A repetition with c5beeb1c, in which the host withheld at most 10 s, did not confirm that.

| | 14245a5 | c5beeb1c |
|---|---|---|
| Peak, thousand commits/s | 236, 196, 204 | 212, 211, 201 |
| p99 at 2,000 sends/s, ms | 9.2, 12.2, 9.9 | 11.5, 9.5, 9.5 |
| p99 at 100,000 commits/s, ms | 82, 40, 36 | 50, 36, 38 |
| p99 at 160,000 commits/s, ms | 52, 471, 59 | 81, 47, 171 |
| Broker CPU per commit at that rate, µs | 48, 49, 49 | 52, 48, 54 |

The last comparison is with ea0a5683. The host withheld at most 1.5 s.

| | 14245a5 | ea0a5683 |
|---|---|---|
| Peak, thousand commits/s | 253, 226, 218 | 221, 228, 228 |
| p99 at 2,000 sends/s, ms | 10.9, 10.4, 9.7 | 9.8, 8.7, 9.1 |
| p99 at 100,000 commits/s, ms | 598, 33, 40 | 31, 38, 36 |
| p99 at 160,000 commits/s, ms | 49, 58, 65 | 45, 55, 4,063 |
| p99 at 200,000 commits/s, ms | 141, 181, 162 | 477, 115, 1,376 |
| Broker CPU per commit at 160,000 commits/s, µs | 48, 50, 49 | 48, 50, 58 |
| Heap allocation per commit at that rate, KB | 3.5, 3.5, 3.4 | 4.0, 3.8, 5.3 |

The third run of ea0a5683 fell behind at 160,000 commits/s, for an unknown reason. It reached its peak while catching up in the next step, and only 163,000 with 260,000 offered.

## Availability

| Change | Cost |
|---|---|
| [A known loss](bugs/diverged-replica.md) | The shard waits instead of serving. |
| [Two refilled empty disks](bugs/stale-leader-refills-empty-disks.md) | The same |
| [A read error at the start](bugs/read-errors-quarantine-store.md), or [a stalled event loop](bugs/blocked-log-output.md) | The broker exits. |
| [Tickets](bugs/late-administrative-requests.md) | One more round trip for an administrative write |
| [An only replica's log](bugs/lost-sector-erases-last-batch.md) | Two flushes for each write |
| [Tickets for subscriptions](bugs/late-subscribe.md) | One more round trip for each receive, which was not timed |
| [A restored only replica](bugs/restored-only-replica.md) | After a restart it waits for all other brokers, or a vouch. |
| [Its move](bugs/stale-peer-confirms-moved-shard.md) | It can wait for the oldest other broker. |
| [A damaged log record beside an only replica](bugs/damaged-header-hides-loss.md) | Damage beyond correction prevents the start. |
| [Damaged rows without space for their repair](bugs/scrubbed-damage-unreported.md) | A rolling restart waits. |
| [An empty voter of two](bugs/empty-voter-of-two.md) | The shard can wait for the old disk. |
| [Quotas for waiting HTTP writes](bugs/waiting-writes-fill-http-memory.md) | During an outage, a healthy write for several shards can get `OVERLOADED`. |
