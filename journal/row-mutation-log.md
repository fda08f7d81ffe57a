# The log carries row mutations, not commands

## Problem

The first design logged commands (send, lease, commit) and ran the queue state machine on every replica. The budget is
17 µs of CPU per commit for all three replicas together, and the state is larger than memory.

## Options

Only the second was built, so this comparison is reasoning.

| | Command log | Row mutation log |
|---|---|---|
| Queue logic runs on | Three replicas | The leader |
| A cold key | Every replica reads it, and its log waits | The leader reads it before it writes anything |
| Must be deterministic | All queue code, across releases | A hash table update |
| Send and grant in one flush | The leader has to predict the result of its unapplied commands | The leader has already executed them |
| Bytes per commit | Fewer | A key and 4 or 5 bytes more for each of about seven rows |
| New leader | Has its objects in memory | Rebuilds them from rows, on demand |

The cold key decided it. A RocksDB point read costs 10 to 20 µs (`checkpoint-store.md`), so reading on three replicas would
exceed the budget by itself.

A benefit that we had not planned: because mutations are blind, a value whose row has been deleted can be left out of an
entry without knowing what it means (`deferred-replication.md`).

## What follows from it

- An answer that writes nothing still becomes an entry, of one byte. That replaces a read-index protocol.
- Each WAL record names the replica's applied index. Without it a restarted replica knows no commit index, and its whole
  WAL since the checkpoint would be unapplied until an election: read twice, and not releasable.
- Unapplied entries of a shard without a leader are copied to the end of the WAL. Appending them again as ordinary entries
  would be wrong: replaying the first copy truncates the later originals, and a crash during the copying loses them.
