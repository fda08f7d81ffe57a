# After a restore, new outputs were lost and old leases worked again

**Found by** the `known` and `history` testers, both models.

**Symptom.** After a shard's replicas were restored from copies, commits and forwarded sends succeeded, but their messages never arrived.
A lease from before the restore committed a new message, and a fenced producer shared its epoch with its successor.

**Cause.** Outbox positions, tokens and epochs are counters in the shard's row. The restored shard issued them again, and a destination
skipped each position up to its watermark as a duplicate.

**Options.**

| Option | Assessment |
|---|---|
| A new leader asks for the watermark before its first transfer | Too late: its records already have positions. If it dies first, its successor cannot tell them from duplicates. |
| A new leader starts its counters at the wall clock | A clock that was once wrong silently disables it. |
| A watermark for each leader | The destination cannot know when to forget one. |
| **Each leader has a random ID, which the watermark records, and the source decides** | Chosen. Only the source knows whether that ID is in its history. |

**Fix.** docs/queue-internals.md lists each kind of evidence and its reaction. A handle carries 16 bits of its leader's ID in its
signature, so its format is unchanged and handles of earlier versions stay valid.

A first version let any unknown epoch fence the stored one. An existing test showed that a refused open with a wrong `previous_epoch` then
stopped the running producer, so only a send fences.

**What remains.** Data that the copies lack is lost, and outputs of commits that are repeated arrive twice. Until a client or another shard
presents evidence, message IDs, fencing tokens and epochs repeat. Closing that
needs a restore command, which does not exist.

**Cost.** Changes of the protocol and the format: 24 bytes in each transfer, and new fields in the shard, watermark and session rows. After
a change of the leader, a stream waits one round trip between old and new records. A signature has 48 secret bits instead of 64. Speed was
not measured, and the Spin model has no restores.

**Test.** `RestoredShardTest`. Its case for an epoch that repeats before any evidence is expected to fail.
