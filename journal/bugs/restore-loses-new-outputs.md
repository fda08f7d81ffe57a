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

**Fix.** docs/internals/queue-internals.md lists each kind of evidence and its reaction. A handle carries 16 bits of its leader's ID in its
signature, so its format is unchanged and handles of earlier versions stay valid.

A first version let any unknown epoch fence the stored one. An existing test showed that a refused open with a wrong `previous_epoch` then
stopped the running producer, so only a send fences.

The first fix let identifiers repeat until evidence arrived. A table of seen message IDs then dropped new messages, and an outside fence
refused new leases. Each leader now raises both counters to a multiple of the wall clock.

Epochs stay consecutive: `OutboxRelay` detects a restore of its database by a gap, and a first epoch above 1 would look like one. Instead each
open gets a number, which the Java, Python and TypeScript producers send along. Over HTTP it is part of the returned `id`.

The outbox records in a source's copy arrived twice if the destination's watermark came from a lost leader. A destination now also keeps the last
watermarks of a source's 16 previous leaders. Each covers only its own leader's positions, which no restore assigns again, so it cannot drop a new record.
They take a row for each source, which is written when the leader changes. Records of a still earlier leader arrive twice. A recovered prepare does not use them:
it may have been dropped below such a watermark, so finishing it could lose its outputs.

**Cost.** Changes of the protocol and the format: 24 bytes in each transfer, and new fields in the shard, watermark and session rows. After
a change of the leader, a stream waits one round trip between old and new records. A signature has 48 secret bits instead of 64. Tokens and message
numbers have 14 digits, and take 7 bytes each in a key row. Speed was
not measured, and the Spin model has no restores.

**Test.** `RestoredShardTest`, `HttpProducerTest.idOfAnEarlierOpenIsFencedEvenWithTheCurrentEpoch`.

## What stayed open

The repairs were [later deleted](rollbacks-stop-the-shard.md), and with them [these tests](../deleted-fault-tests.md).

Data that the copies lack is lost. A restore of all replicas is outside the fault assumption of docs/guarantees.md.
Three tests of `RestoredShardTest` and three of `RestoredOutboxTest` show the cases below, and are expected to fail.

**A commit that the source's copy lacks is repeated, and a newer destination gets its outputs twice** (`outputOfARepeatedCommitArrivesOnceAtANewerDestination`).

An attempt let the destination remember the position and content of each record, and skip an equal one. That test passed, but `newOutputThatEqualsALostOneArrives` lost a
confirmed output. In both tests the two shards exchange the same kind of records; only the lost history differs.

The input's ID in each record would separate these two cases, and was not built. A run's outputs belong to no single input, and runs form differently
the second time. The second run of a handler may also send other outputs, or send them to another shard, beside a state that the source keeps. Dropping those is a loss.

**Tokens and message IDs can repeat if the clock is set back too** (`identifiersRiseBeforeAnyEvidenceWithAWrongClock`).

No fix is possible. The lost leader and the restored one start from equal rows and equal clocks, and get equal requests. Their first tokens therefore have
the same distribution, so the second exceeds the first in at most half of the cases. Only evidence from a client breaks that symmetry, and the shard uses it.

**A send under a producer's bare name can share its epoch with a later open** (`lostEpochStaysFencedForASendWithoutAnOpenNumber`).

With equal epochs, the lost producer's request and its successor's have the same bytes. So either bare names are refused, although they are documented, or epochs must not repeat.
A restored leader cannot be told from any other, so every leader would have to skip epochs.

An attempt skipped up to 32,767 at random in a name's first open on each leader. That test passed, but five that expect consecutive epochs failed, in `ProducerTest`,
`LegacyProducerTest`, `RestoredShardTest` and `OutboxRelayTest`, of which only four cases were run. It was dropped because users have copied `OutboxRelay`, which takes a gap for an epoch that its database has lost.
By its rules, an ordinary failover could then move a whole backlog to `outbox_held`.

**A record in the source's copy arrives twice if over 16 later leaders have transferred to its destination** (`restoredOutboxRecordArrivesOnceAfterMoreLeadersThanTheLimit`).

A destination cannot know the age of the oldest copy, so any bound has this case. Without one, its memory and [a split's entry](split-entry-too-large.md) grow with each election.

**A prepare in the source's copy can be decided differently than a lost leader decided it.** [Its own entry](restored-prepare-loses-outputs.md) has the fixed and the open cases.
