# Merging empty shards, and trimming watermarks

## Problem

Shards never merged. Those of deleted queues counted towards the limit at which splitting stops: on three brokers, the twelfth queue with an expected
rate was no longer split. Watermarks grow with the square of the shards, 2.25 million pairs at 3,000 by calculation, and were never deleted.
`docs/internals/merges.md` has the design.

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Merge any two shards, as CockroachDB and TiKV do | Their replicas must share brokers first, and two sets of watermarks, issuers and secrets must become one. |
| Drop the shards inside a deleted queue, and leave a hole | The last part also has the keys up to the next boundary, so one shard per queue stays. |
| Drop that part too, and never use its keys again | The key space shrinks with every deletion. |
| Replace adjacent empty shards by a newly bootstrapped one | One stays per run, and a second way to create a group needs its own restart rule. |
| **The predecessor extends its range over empty shards** | Chosen. |

| Question | Choice | Rejected |
|---|---|---|
| When are the retired replicas deleted? | Each broker deletes them when it is about to apply the merge. | Before the merge, by the controller: a returning broker needs the local rule anyway. |
| How does a destination know that a watermark is obsolete? | All sources drain and start a new generation of epochs. That also deletes the rows of living pairs that are idle. | By the catalog's start keys: it may lack a new part, and a delayed transfer would be stored twice. |
| What is a generation? | The epoch's high 32 bits. | The retired shard's epoch as a floor: a living shard with a higher epoch may have a duplicate in flight. |
| Clients of protocol 3, whose tables never drop a shard | No merge while one is connected, or for 10 minutes after. | Serving a retired ID as an alias: a worker would subscribe twice to one shard, and replace itself. |

A client of protocol 3 that reaches no broker for 10 minutes and misses a merge was thought to need a restart. [That of release 0.3 does not](bugs/old-client-misses-a-merge.md).
At first only the brokers' memory had that delay, so a restart of all of them ended it. The controller now stores a flag at each merge poll,
and a new leader that finds it waits another 10 minutes.

## Result

One run on three real brokers, without load: 100 queues with 60,000 expected sends/s each raised the shard count from 10 to 28. Between 27 and 36 s after the last deletion it fell to 11.
The extra shard has the living `_dead-letter` queue, which a split had moved out of its first shard. New queues then accepted sends, and `cluster recover --dry-run` of two directories found no loss.
`ShardMergeTest` covers the same case with fake brokers.

With an open lease on each queue, the same run went from 28 shards to 11 between 47 and 60 s after the last deletion.

## What delayed merges

| Row | Delay | Now |
|---|---|---|
| The record of an ended lease | Up to 20 minutes | It is ignored. After a merge, every handle of the range gets `OUTCOME_UNKNOWN` anyway. |
| The session of an open Java producer | An hour | A shard without a living queue deletes it after an idle minute. Closing idle sessions in the client was rejected, since every quiet producer would pay for a new one. |
| A producer name, another anonymous session, an isolation lock | Its lifetime | Unchanged |

A replica without rows of a retired shard was never removed if the shard's tombstone had left the metadata. Removing it by its ID could turn the replica of an unrecorded
part into an empty one, and stop that shard. It is instead neither run nor reported while its shard counts as retired.

A broker still keeps a record of each replica that it has deleted, and a shard one of each split, of tens of bytes. Deleting the first must wait until the log has no record of that shard or of the split that created it. It was not built.

## What went wrong

- The poll for emptiness first wrote a log entry. A shard that stays for one producer name was then never idle, and 4 of 90 seeds could not compare its replicas.
- **A merged shard stored an output twice,** in 1 of 800 seeds. The deletion of the retired replica had been submitted but not written, so the next service read
  that shard's watermarks in place of its own. A merge now waits for the checkpoint writer, which the leader does before it stops serving.
- **A retired shard was revived** with a second history. Its leader was paused, one disk was rolled back, and the third broker was erased. The rule for former members
  reads the shard's record, which the merge had deleted. Tombstones are bounded, so the cluster's record now has the highest retired ID. A longer sweep found this; our 1,300 seeds had not.
- **A late request retired the wrong shard:** a new one at the retired key, which had a queue but no rows yet. A shard now refuses attempts up to its own range version.
- A split's key can be the end of its queue, and a split writes a row of counts for whatever ID follows. Such rows do not count as content.
- A ranking with an old routing table asked the merged shard twice, and counted its new queues twice. That was found by reading.
