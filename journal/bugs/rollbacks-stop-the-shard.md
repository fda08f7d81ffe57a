# Restores from copies: a shard stops instead of repairing itself

**Problem.** After all disks of a shard were restored from copies, it issued outbox positions, epochs, tokens and queue IDs again. Seventeen commits
tried to repair that while serving: [outputs](restore-loses-new-outputs.md), [prepares](restored-prepare-loses-outputs.md),
[queue IDs](restore-reuses-queue-id.md), [clients' routing](restore-strands-client.md) and [their cached IDs](lost-queue-id-stops-other-queues.md).
Each repair needed bounded evidence, such as 16 earlier watermarks or 16 denied ranges, and each bound left a case that lost or repeated outputs.
Six known issues remained, and a repaired cluster looked healthy although it had lost data.

| Option | Assessment |
|---|---|
| Further repairs | They did not converge: every fix produced a new case. |
| A cluster epoch in the rows | It rolls back with them. Two restores of one copy get the same epoch. |
| Stop the whole cluster on evidence | It needs the controller, which may be rolled back too, and stops intact shards. |
| **Stop the shard, and recover offline into a new cluster ID** | Chosen. `tiller cluster recover` sees all directories at once, so it needs no bound. |

**Mechanism.** The evidence is a text in the shard row, so it commits like any write, and a deposed leader, which sees the same, cannot store it.
After the commit the leader steps down. Its successor reads the row and creates `RolledBackShard` instead of the queue logic.

- Stopping the running service in place was rejected: pending reads would still write rows, and subscriptions and waiting replies would stay open.
  A change of leader already ends all of those, and costs one election.
- Creating `QueueShard` without recovering it was rejected too. Its seal raises `min_outbox_position` past the rows that it has not read.
- A stopped shard still logs catalog versions. Otherwise no queue could be deleted, and no token revoked, anywhere.
- It refuses with `UNAVAILABLE`, which older clients and brokers understand.

**A stop must not be forgeable,** because it costs a recovery of the whole cluster. The signed number of a producer's open had two weaknesses that
were harmless while it only fenced an epoch. It had 32 bits, about an hour of guesses at a million sends a second, and now has 48. It omitted the
route key, so a genuine number under another route key found no row and looked lost. Numbers that format 3 signed are no evidence any more.

**Beside format 3.** An old leader ignores the evidence and preserves it, so the shard stops again under the next new leader. An old source that asks
a new destination to lower a watermark is refused, and waits. An old destination denies the prepares of any issuer but the watermark's if it lacks
that issuer's earlier watermark, which a new leader no longer writes. That changes no decision: a stream waits until its recovered prepares are decided,
so no later issuer has the watermark while a stored prepare is undecided. The rows of earlier watermarks stay unread, at most one for each source.
A session's `fenced` and `lost_epoch`, and the controller's skipped queue numbers, are still honoured.

**What is no longer caught.** These are outside the fault assumption, and `docs/guarantees.md` states them:

- A restored source finishes a prepare that a lost leader dropped, if the restored shard's first leader is replaced before it queries. At first this
  needed no second election: the lost and the restored leader get the same epoch, and the copy's own later record raises the watermark. The fence now
  has the querying leader's ID, so the second query with that epoch is refused.
- It drops a prepare whose lost fallback was stored in part, so that part is repeated.
- A new queue gets a lost queue's ID, and a running client keeps a lost ID or split until it restarts.
- A diverged replica is recognized only within the last 32 restarts of each restored broker.

**Tests.** `RestoredShardTest` has each kind of evidence, the forged ones and the rows of format 3. `RollbackScenarioTest` restores three simulated brokers.
Ordinary failovers, splits and one damaged replica are covered by the random simulation, in which a stopped shard would fail the final drain.
