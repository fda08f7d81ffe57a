# A restored backup stored an output twice after a merge's drain

**Found by** the simulator: seed 42007984 on a2c8080b ended with the state "... 379 379" in a restored backup. Release 0.4 has the same code.

**Cause.** The controller passed knowledge from one shard to another without the cut number.

1. A merge's drain starts. Its requests carry the cut number of that moment.
2. A backup starts. The source cuts with record 592 in its outbox, which the destination has stored.
3. The source reports its outbox as drained, and the controller records the drained generation.
4. The next change of the catalog tells the destination of that generation. It deletes the watermark, and only then gets its request to cut.
5. The restored source sends record 592 to a shard without its watermark.

The first guess was a merge during the cut. The two did exclude each other, but a drain that ends during a cut retires nothing and still raises the generation.

**Fix.** `ShardBarrier` puts the cut number into every request, which replaces the two callers that set it themselves. The number and the drained generation
both come from the cluster's last committed record:

- An uncommitted number could be issued again by the next leader, whose backup would get an older cut.
- A deposed leader can see its drain end on answers that follow its successor's cut. It cannot commit that generation.

**Elsewhere.** A split's parts inherit the number, and the absorbing shard takes it from the final rows. A retirement follows a drain with the current number.
A forced recovery has no cut, and already lists the queues whose watermarks a merge may have deleted. These were read, and not changed.

**Rejected.** Keeping the drained generation back while a cut runs. The next leader of the controller does not know that its predecessor's cut is running.

**Cost.** None on the data path, and no new field. The first change of the catalog in a restored cluster makes each shard write one checkpoint, as its first merge did.

**Tests.** `BackupScenarioTest.outputThatAMergeDrainsDuringTheCutIsRestoredOnce`, `MetadataStoreTest.committedClusterOmitsUncommittedWrites`, and the planted bug
`drained-generation-lacks-cut-number`. Under traffic, transfers spread a cut before a drain can end, so only one seed in tens of thousands failed. `BackupDuringDrain` now runs once the traffic has stopped.

## Backups that release 0.4 has made

**Open.** Such a backup stays wrong. It has a source with an outbox record, and a destination with a `min_source_generation` of G and no watermark of that source.

| The source's generation in the backup | What the rows prove |
|---|---|
| Below G | It answered the drain after its cut and before the destination's, so the destination has all its records. A watermark at its last position repairs the backup. |
| G | Nothing. The record may be from before the source raised its epoch, and stored, or from after the drain, and not yet sent. Its row has no epoch, and the message may have been consumed. |

A prototype that added those watermarks to the backup's files repaired the planted bug's backup: the state was "a" instead of "aa". It was not built into the restore:

- No repair exists for the second case. A guess loses an output where today's restore repeats one.
- Each broker rewrites only its own shards, and would need the first row of every other. A broker of 0.5.0 in the same restore would stage different rows, so the coordinator would need to read them all and a new field to exclude such brokers.
- A forced recovery of 0.4 writes the same format. Its source can be behind and still have a prepare that was dropped later, which such a watermark would finish without its outputs.

Refusing such a backup would leave an operator whose only backup it is with nothing. A new backup after the upgrade ends the risk.

**Test.** `EarlierBackupScenarioTest.outputIsRestoredOnceWithoutItsWatermark` is expected to fail.
