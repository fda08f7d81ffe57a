# `broker vouch` refused an intact replica, and could reach the wrong broker

**Found by** an `operator` tester, a model. A restarted broker was receiving a snapshot when the leader was lost for good. The command said that the replica had lost its data, and the shard waited.
By reading, the tester also found that the command never checked which broker answered.

**Cause.** A replica that accepts a snapshot becomes a tombstone without a membership, and `vouchForDisk` refused every replica without one.

**Fix.** Only an `EMPTY` replica is refused. A tombstone honours its votes and acknowledgements, so it can be verified. The command also fails if the
address of the requested ID leads to another broker.

**Cost.** None.

**Tests.** `MissingReplicaTest.vouchResumesAShardWhoseRestartedReplicaWasReceivingASnapshot` and `VouchCommandTest`.
