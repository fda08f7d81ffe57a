# Expiring states

A state row is the application's bytes, with no timestamp. A TTL must cost other queues nothing, cover states that were written before it
was set, and never delete the state of a key with messages.

| Option | Result |
|---|---|
| A timestamp in each state row | Not built. It changes the format for every queue, and a commit that keeps the state would have to rewrite it. |
| A RocksDB compaction filter | Not built. Replicas would delete at different times, and the filter cannot see a key's messages. |
| An index by expiry time | Not built. Each commit would read and delete its old entry, and existing states would still need a scan. |
| **A sweep writes an idle row for each state, and a commit deletes it** | Chosen. It costs four scans per TTL, and one blind delete per commit on queues that have had a TTL. |

At first a commit deleted the idle row only if the queue had a TTL. But successive leaders can have different cached settings, so one
kept the row and the next deleted a state that was just committed. A flag in the queue's row now decides it.

Each idle row names the generation of the setting, so a TTL that is set again counts from then.
Ages use the tick clock, because a wall clock that jumps forward would erase a ledger.

Reads see only committed rows. Without the set of keys that changed during a page, a sweep deletes the state of a key whose commit is
still in the log: `StateTtlTest.commitThatTheSweepCannotReadYetKeepsTheState` fails when that set is not updated.

On three brokers, 200,000 states got a TTL of 10 s while 2,000 of their keys counted one message a second and the queue was split from 9
to 36 shards. After 40 s exactly those 2,000 remained, each with the right count. 25 s later none did.

## Delayed messages of data format 1

Splits left these rows in the left half, so a sweep cannot see a key's delayed message until another shard has migrated it.

| Option | Result |
|---|---|
| Delete nothing while the shard's own legacy count is not 0 | The first design, and wrong: the right half of a split has a count of 0, and deleted the state. |
| Add the legacy counts of the queue's shards | Not built. A purge clears them shard by shard, so an interrupted one leaves a sum that never reaches 0. |
| The controller refuses a TTL until all shards have migrated | Not built. It needs a report from every shard, and gives users a new error. |
| **Before its first sweep, a shard queries the shards below it** | Chosen (`LegacyDelayBarrier`). The result is a flag in the shard row, which splits inherit and a new cluster starts with. An unavailable shard postpones the first sweep of those above it. |
