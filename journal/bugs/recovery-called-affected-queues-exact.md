# A forced recovery called queues exact that lost or repeated something

**Found by** model testers, on real brokers.

| Case | What the clients saw in a queue that was not listed |
|---|---|
| The survivor of a destination lacked the outputs of prepared commits | 19 of 20 confirmed commits were undone. In place, their leases expired, and `max_attempts` 1 dead-lettered them. |
| A topic's shard was lost after any merge | A repeated idempotent send was stored twice. |
| The controller lost a deletion that a shard had begun | The queue returned with 84% of its messages. |

**Cause.** The list had the queues for which the rows showed harm, and took missing evidence for none. It looked only from a source that is behind to its destinations,
and only at watermarks, which a merge deletes.

**Fix.** `QueueEffects` lists whatever the rows do not prove exact, and the queues upstream and downstream. The rules are in `docs/internals/forced-recovery.md`.
Reading for the same mistake gave three more cases: a pending record whose watermark a merge has deleted, the child of a split that its parent's survivor lacks, and the second
queue downstream of a repeat. A shard with an undone commit is rebuilt instead of kept, so its leases end without an attempt.

The lost deletion had no proof, because a shard could delete rows before the controller's barrier made it log the version. The cleaner now logs that version first.

| Option | Assessment |
|---|---|
| Answer a prepared commit only after the source has logged its decision | One more flush on the main path, for a fault beyond the guarantees. |
| Mark the queue's row as deleted, and repeat the deletion | A queue that is wholly cleaned has no row to mark. |
| List every queue whenever a shard is behind | True, but the operator learns nothing. |

**Cost.** The list is longer, since watermarks link shards and not queues. Handlers choose their outputs, so a link that has not been used since the last merge is unknown.

**Tests.** `QueueEffectsTest`, `InPlaceRecoveryTest.shardThatIsNotIntactIsRebuilt`, `AdminTest.shardLogsTheVersionOfADeletionWhoseRowsItRemoves`.
`RecoveryScenarioTest` loses disks at random moments in the simulator, recovers in both forms, and compares the list with the clients' record.
