# Archives of stored formats

## Problem

`data-format-1.zip` holds only work at rest. It has no anonymous session, outbox row or staged body, so a change to those rows could lose
the outputs of a commit that was under way at the upgrade, and no test would fail. Its generator also ran with the current code, and one
flag replaced the archive, after which the test would have compared a format with itself.

## Options

| Option | Result |
|---|---|
| Stop a broker under load | Not built: the rows at the stop vary, so the test could not name each effect. |
| Block transfers with `queue.sizes.max-window-bytes=0`, which 07bf5f9 accepts | Chosen. The product code is unmodified. |

The first attempt stored no body marker: a shard that has just started has no routing table, and stages nothing. A preceding commit loads it.

## Contents

`stored-formats-generator.patch` applies to 07bf5f9 and writes `data-format-1-in-flight.zip`. The generator of `data-format-1.zip` is
`StoredDataGenerator` in that commit. Neither exists in later code.

The archive has two data directories. The generator counted the rows of queue shards in the checkpoint store of `checkpoint`. It found none in
that of `wal`, and counted those of a copy after a replay and a checkpoint. The counts were equal.

| Table | Rows | Table | Rows |
|---|---|---|---|
| `SHARD`, `QUEUE`, `KEY` | 3, 8, 7 | `OUTBOX` | 3 |
| `MESSAGE`, `STATE` | 13, 1 | `WATERMARK` | 4 |
| `REVOCATION` | 17 | `DELAYED` | 7 |
| `ANONYMOUS_SESSION`, `NAMED_SESSION` | 1, 1 | `BODY`, `BODY_MARKER` | 2, 1 |

Two delayed messages belong to a purged queue and two to a deleted one. `manifest.properties` has the lease handles, the anonymous
producer's ID, and the last fencing tokens of a deleted and a re-created queue.

## Format 2

`stored-format-2-generator.patch` applies to 14245a5 and writes `data-format-2.zip`, with two clusters of three brokers. Their queue shards have one replica
and their controller has three, so stopping broker 3 leaves outputs in broker 1's outbox with no setting changed but the checkpoint interval.
Brokers [now refuse](bugs/one-replica-on-several-brokers.md) such a cluster, so its test migrates it with `cluster recover`. For a while no test started a broker on format 2.
`stored-format-2-replicated-generator.patch` therefore writes the same contents on five brokers with three replicas, to `data-format-2-replicated.zip`.

Each cluster has messages, states, an open lease, delayed messages, a dead letter, a parked key, a token, both kinds of producer, a split queue, moved shards, and
two commits with three undelivered outputs. In `checkpoint`, the generator counted those three outbox rows and both delayed messages in the checkpoint store. In `wal` it
counted none of them: only the rows that a split or a move had checkpointed.

## Format 3

`stored-format-3-generator.patch` applies to ef950c09 and writes `data-format-3.zip` (2.2 MB), with two clusters of five brokers and three replicas.
It has the contents of format 2; stopping brokers 4 and 5 takes the quorum from the destinations and leaves three outbox rows. Deferral was on for every shard.

It adds a backlog, because the storage of backlogs is about to change:

| Queue | Contents |
|---|---|
| `backlog`, split twice | 2,694 messages on 1,000 keys: one key with 300, 99 with 6 and the rest with 2. Bodies have 20, 600 or 4,000 bytes, and one has 300,000. 200 keys have a commit and a state, 50 a failed attempt and 50 an open lease. |
| `unkeyed` | 200 messages without a key |
| `scheduled` | 200 delayed messages |

In `checkpoint`, everything is in RocksDB: broker 1 has 2,713 message rows. In `wal`, the splits checkpointed the first half of each key (1,469 rows on broker 1).
The second half, the backlog's commits, nacks and leases, and the outbox rows are only in the WAL.

## Format 4

`stored-format-4-generator.patch` applies to 82795e42 and writes `data-format-4.zip`, with the two clusters and all contents of format 3. It refuses to overwrite the archive.

| Addition | Contents |
|---|---|
| `tail` | 6,000 messages of 20 or 2,000 bytes on 3,000 keys, mostly in a tail. 500 are committed with a state. In `checkpoint`, bodies are in archived segments. |
| A topic | Two subscriptions, one with a filter, and their copies |
| An idempotent send | Its record, with a window of 366 days |
| Timers and TTLs | A replaced and a cancelled timer; a TTL that elapses after the stop, and one of ten years |
| Metadata | A quota, a delivery rate, and a token with two secrets |
| A merge | A retired shard, and the range that absorbed it |
| A demotion | The shards with one of the two stopped brokers have demoted it. |

The generator requires the counters of tails, merges, demotions and archived segments to be positive. The archive has no SQS queue, backup or unfinished merge.

## Format 5

`stored-format-5-generator.patch` applies to 34a6f2b5, which is release 0.5.0, and writes `data-format-5.zip` (5.8 MB) with all contents of format 4.
Its short TTL is 4 s instead of 45 s, because that message is sent last: each test of format 4 spends most of its time waiting for it.

| Addition | Field of level 5 |
|---|---|
| A worker waits for a held output | An open `ttl_pause` |
| A producer name was opened twice | `earlier_open_ids` |
| A subscription was deleted, and a queue was created again | `has_deleted_subscriptions`, `min_send_date_ms` |
| The SQS API has purged a queue, changed a visibility and delayed two FIFO messages | `purges`, `visibility_changes`, `last_fifo_due_ms` |

A scan of the checkpoint stores of `checkpoint` found each of these fields. The splits and the idempotent send also ran at level 5. The archive has no key with `awaiting_move`, and no move task.

## Backups

`stored-backup-generator.patch` opens the `checkpoint` cluster of its release's format, waits for the short TTL and makes a backup. It wrote `backup-format-4.zip` with the
libraries of 33602f05, and `backup-format-5.zip` with those of 34a6f2b5. Their outboxes have drained by then; the tests of `cluster recover` restore pending outputs.
