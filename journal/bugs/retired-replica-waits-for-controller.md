# A retired replica that missed a split blocks its absorber until the controller answers

**Found by** the simulator: seed 47023975 on f02d48da. Broker 2 was cut off while shard 5 split off shard 10 and shard 7 absorbed the rest of shard 5.
Broker 3 was cut off 13 ms after broker 2 returned. Broker 2 refused 42 snapshot offers of shard 7, which committed nothing for the remaining 4 s of the run.

**Cause.** Broker 2 still had shard 5 with its range from before the split, so shard 7 could not reserve its merged range. `RetiredReplicas` skips a replica that reaches beyond
the merged range, as a print in that branch showed for all 42 offers. Only the controller's command removes such a replica, because it also records the living parts as `UNVERIFIED`.
The controller had no leader: broker 3 had led it, and broker 2 was `EMPTY` in shard 0 after damage to its store.

The wait has no timeout. It ends when the controller answers a heartbeat, or when the other voter returns. Nothing is lost.

**Not new.** The scripted test fails on 0.5.1 (b70990d2) too: with 13 of 16 cluster seeds, against 14 of 16 on f02d48da. In the three passing runs on 0.5.1, the returning broker still applied the split.

**Still open.** No fix was tried. Removing the replica without the controller's list of parts would leave a part to the disk's origin and `HeldRanges`, which have
[a gap](missed-part-of-retired-shard.md): the part could count as a lost disk and wait for an operator. A fix should record the parts durably, as from the ancestors in their own offers.

**Tests.** `MissedMergeScenarioTest.retiredReplicaThatMissedASplitIsRemovedWithoutTheController` is expected to fail: with the heartbeats delayed, a send does not complete in 120 s.
`retiredReplicaThatMissedASplitIsRemovedByTheController` and `retiredReplicaThatMissedNoSplitIsRemovedWithoutTheController` each omit one trigger, and pass.
