# Damaged files

## Problem

A broker that found one bad checksum quarantined its whole store and restarted empty, and its next quarantine deleted the previous
one. One flipped bit on each of three brokers, each in a different shard, therefore emptied the cluster: 220 of 240 messages were
never delivered, although every shard had two good replicas. Followers read nothing, so their damage stayed unknown.

## Removing a damaged RocksDB file

Discarding the replica is not enough. The bad block still fails scans of the rebuilt rows, and after a compaction has read it, RocksDB
takes no write until it is reopened. Only the last option was built; the comparison is reasoning.

| Option | Problem |
|---|---|
| Delete the range and compact it | The compaction must read the block. |
| `deleteFilesInRanges` | The file has rows and tombstones of many shards; one of level 0 has those of all. |
| Overwrite the block with a valid one | Depends on RocksDB's file format, and does not cover indexes and filters. |
| A database per shard | A split would copy rows, and a checkpoint would need a flush per shard. |
| `paranoid_checks=false` | Avoids the exit after a failed compaction, but RocksDB then also ignores failed flushes. |
| **Stop compactions, and copy the store while both copies take all writes** | Needs space for the live rows, and 14 minutes per 100 GiB at the snapshot rate limit. |

A range deletion completes that range in the copy. The copy therefore needs no knowledge of quorums: it cannot finish while an
unreadable range belongs to a replica, and reads of a rebuilt replica go to the copy at once.

## When a replica may be discarded

A replica with unreadable rows has an intact log, so it still counts in quorums, and the restart rule is unchanged. The leader reads
all of its own rows before it permits a discard; otherwise the rebuild could be what finds a second fault. The replica then stops
appending until a majority of the others holds its whole log, because the third replica is up to a tick behind.

## Damage in the log

Ending a shard's log before a lost record equals a rolled-back disk, which the restart rule covers. Treating it only as that would be
weaker than the quarantine was: three replicas that lost the same entry would elect a leader without it, where three empty ones waited.
Such a replica therefore counts as `EMPTY`, durably, until it is verified.

If the record was its shard's last, only the record itself tells whose it was. A flip in its size or leading fields at first made every
idle replica of the broker `EMPTY`. Recovery now tries each bit of the first 64 bytes until the checksum matches. The result is used
only to name the shard, never as data.

## What failed

| Wrong guess | Found by | Change |
|---|---|---|
| A damaged leader can transfer its leadership. | 8 of 1,500 simulator seeds, then 2 of 3,000 | The target must be verified, which can need a snapshot from that leader. It now steps down. |
| Damage before a later batch always shows in that segment or in the next one's first sector. | WAL fuzzing | Recovery scans the next segment too. |
| Nothing uses a store while it is exchanged. | The first chaos episode | A metrics request halted the broker. Counters now keep their last value. |
| A flipped body costs one shard. | Reasoning; then a real table file, where one flip cost five of ten shards | A block also covers the empty key ranges between its rows, so three flips can hit all replicas of a shard. The leader now fetches pages from the others. |
| A flipped body cannot keep the store from opening. | The same test | A small file's first block holds bodies and the broker's own records. Those are now stored twice. |
| A repaired leader can wait until its log is applied. | 20 of 1,500 seeds | Its quorum may need a snapshot first. |
| Fetched pages belong only in the copy. | Review, then a test | A restart deletes the copy, and their source may have been discarded by then. They are now flushed to the damaged store too. |
| The copy must leave the disk reserve free. | Review, then a test | A damaged store is not compacted, so a full disk stayed full after any purge. The copy may use three quarters of the reserve. |

## Results

`DamagedDiskTest` flips a bit on each of three brokers in a table file, a blob file and the log: each time 240 of 240 messages are
delivered once. A broker still exited if a compaction or a read of the log found the bit first, which
[a later fix](bugs/damage-exits-broker.md) ended.

On commit 459b057, with 30% of the simulator's faults drawn as scattered damage, seeds 1 to 4,000 pass. They discard 6,140 replicas,
replace 6,975 stores and replay 7,377 damaged log batches. Three `tiller chaos` runs of `chaos.json` at 2,000 sends/s, the last on that
commit, had 16 `corrupt-shards` faults, 2.6 million commits and no violation. We have not measured the cost of the scrub or of the
second copy of the records at peak load, nor the copy of a large store.

## Two suspicions that did not hold

**RocksDB without its log needs `atomic_flush` to recover a prefix.** That option orders the flushes of several column families, and
the store has one. Within one, `db/memtable_list.cc` records flushes in the manifest in order. We halted a writer 100 times, with
64 KiB memtables, 16 background jobs and batches of 2 to 500 KB. All 100 recoveries were exact prefixes, of 30,896 batches in the end.

**Vouching for the deferred replica delivers an omitted body as empty.** A value is omitted only after its deletion is on both other
disks. One vouched replica is no quorum, an empty one cannot be vouched for, and an intact one has the longer log.
`DeferredAppendsTest` delivers part of a tick and tries both cases. It takes the loss of one of those disks and a false vouch for the
other, rolled back.
