# Catching up from the log after a long absence

## Problem

The WAL was kept for 5 s for an absent replica. A broker that was away for 12 s at 5,000 sends/s received all ten of its replicas again, 786 MB. With a backlog of
an hour, a rolling restart would take days.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A longer `wal-retention-ms` | A restart replays all that is retained. Without a backlog, a minute of log is also far larger than the snapshot that it saves. |
| Sending only the ranges that differ | It needs checksums of ranges on both sides, and uniform keys change every range. |
| Archiving for a fixed time | The same waste without a backlog, and too short with a large one. |
| **Archiving while a shard's released entries are smaller than the shard** | Chosen. It uses the segments that [lists](values-in-the-log.md) keep anyway, and needs no setting. |

The leader names the position that its slowest follower needs, and the broker keeps the WAL from there for all its replicas. A follower that becomes the leader therefore
usually has the entries too. A new leader does not know how much a silent follower has, so it keeps its whole log until that one answers. For its predecessor it keeps only the last 3-6 s before the election.

The positions of entries are only in memory. If the leader restarts too, the follower gets a snapshot.

## Measurements

`tiller scenario absent-broker`, one run each on a loaded machine:

| Build | Backlog | Missed, MiB | Received, MiB | Ready after |
|---|---|---|---|---|
| First version | 5 GB | 763 | 3,749 | 39 s |
| With the fix below | 2.5 GB | 435 | 443 | 12 s |
| 61836076, with 12 cores for the brokers | 5 GB | 829 | 1,088, with four snapshots | 6 s |

The first version passed its tests and failed here. A restarted follower that rejects an entry resets its match index on the leader, which then dropped the archive
just before it was needed. The leader now remembers the last match index.

A replica with 50 ms of disk delay under constant writes, as in `CatchUpScenarioTest`, was healthy at the end of four of six seeds and took 4-12 snapshots.
Without the archive it was healthy in two, and took 4-44. Such a replica is at the limit of its speed either way.
