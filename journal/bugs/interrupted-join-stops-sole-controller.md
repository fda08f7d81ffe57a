# An interrupted join made an only controller replica wait

**Found by** the simulator, in 7 of 20,000 seeds on c3280b20: 6008461, 6009874, 6010252, 6010807, 6014173, 6016334 and 6017751.

**Symptom.** With one controller replica, a new broker crashed after it had registered and before it had saved its ID. The controller's broker restarted
before the new one reached it again. The controller then waited with "broker 2 restarted with lost data", until `broker vouch`.

**Cause.** Since the fix for a [restored only controller](restored-sole-controller.md), a peer that took its ID from another broker's cache confirmed nothing.

**Fix.** A new broker's record says that it is joining, until a heartbeat shows that it has saved metadata from the controller. The end of the join is pushed and saved
at once. The answer of a joining broker counts although its disk was empty.

**Not chosen.** Not asking a joining broker at all: a copy taken during a join would then start a second controller beside intact peers.

**What remains.** A copy taken during a join accepts that broker's answer if it is emptied later. Both disks are then those of an interrupted join, which must serve.

**Cost.** One field in a broker's record, and with `--replicas 1` one more save of every cache per join. An earlier release ignores the field, and waits as before.

**Tests.** In `RecoveryLimitScenarioTest`: `onlyControllerReplicaResumesAfterAPowerLossDuringAJoin` and `peerThatIsEmptiedJustAfterItsJoinConfirmsNoRestart`.
