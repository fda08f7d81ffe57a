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
A backup that an earlier release made at such a moment stays wrong, and a restore does not detect it.

**Tests.** `BackupScenarioTest.outputThatAMergeDrainsDuringTheCutIsRestoredOnce`, `MetadataStoreTest.committedClusterOmitsUncommittedWrites`, and the planted bug
`drained-generation-lacks-cut-number`. Under traffic, transfers spread a cut before a drain can end, so only one seed in tens of thousands failed. `BackupDuringDrain` now runs once the traffic has stopped.
