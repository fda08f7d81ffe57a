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
| A new leader starts its counters at the wall clock | A clock that was once wrong silently disables it, so outputs must not depend on it. Added later for tokens and message IDs, which outside systems compare before any evidence can arrive. |
| A watermark for each leader | The destination cannot know when to forget one. |
| **Each leader has a random ID, which the watermark records, and the source decides** | Chosen. Only the source knows whether that ID is in its history. |

**Fix.** docs/queue-internals.md lists each kind of evidence and its reaction. A handle carries 16 bits of its leader's ID in its
signature, so its format is unchanged and handles of earlier versions stay valid.

A first version let any unknown epoch fence the stored one. An existing test showed that a refused open with a wrong `previous_epoch` then
stopped the running producer, so only a send fences.

The first fix let identifiers repeat until evidence arrived. A table of seen message IDs then dropped new messages, and an outside fence
refused new leases. Each leader now raises both counters to a multiple of the wall clock.

Epochs stay consecutive: `OutboxRelay` detects a restore of its database by a gap, and a first epoch above 1 would look like one. Instead each
open gets a number, which the Java, Python and TypeScript producers send along. Over HTTP it is part of the returned `id`.

**What remains.**

- Data that the copies lack is lost. If a destination's copy is newer than its source's, repeated commits and sends, and the outbox records in
  the source's copy, can arrive twice.
- With a wall clock behind that of an earlier leader, tokens and message IDs repeat until evidence arrives. Disks and clocks are then both
  rolled back, and a random value cannot be ordered.
- A raw send under the bare name cannot be told from one of a new open with the same epoch.

**Cost.** Changes of the protocol and the format: 24 bytes in each transfer, and new fields in the shard, watermark and session rows. After
a change of the leader, a stream waits one round trip between old and new records. A signature has 48 secret bits instead of 64. Tokens and message
numbers have 14 digits, and take 7 bytes each in a key row. Speed was
not measured, and the Spin model has no restores.

**Test.** `RestoredShardTest`, `HttpProducerTest.idOfAnEarlierOpenIsFencedEvenWithTheCurrentEpoch`. `identifiersRiseBeforeAnyEvidenceWithAWrongClock` is
expected to fail.
So are `lostEpochStaysFencedForASendWithoutAnOpenNumber`, `outputOfARepeatedCommitArrivesOnceAtANewerDestination` and
`restoredOutboxRecordArrivesOnceAtANewerDestination`.
