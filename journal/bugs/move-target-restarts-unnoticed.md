# A move's only target restarted unnoticed without its volume

**Found by** reading [the first fix](sole-replica-on-missing-volume.md), and then reproduced in a scripted simulation.

**Symptom.** With `--replicas 1`, the target restarted without its volume while the move's command was on its way. It became a voter before the
cancellation arrived, and restarted with its volume. The shard then waited for data that the mount had hidden.

**Cause.** The controller checked the volume of one process, and the shard's leader promoted another. The leader saw no restart, because only the second had ever responded.

**Fix.** The command carries the process ID from the target's report of its new replica. The same heartbeat shows whether it lacks a waiting shard. The leader may add
any process as a learner, but promotes, hands over or removes a voter only while that one responds.

**Not chosen.** A new command after each first response: it could be as old as the first. A target that refuses replicas by itself: once it is a voter, the cancellation needs it.

**Cost.** Two fields; that in a replica's report takes 10 bytes. A move to one replica waits for a heartbeat of the target and a reply to the source,
at most 750 ms by the default intervals; that was not measured. While a broker involved runs an earlier release, the check is absent.

**Test.** `MissingVolumeScenarioTest.sourceDoesNotPromoteATargetThatRestartedBeforeItsCommandArrived`.
