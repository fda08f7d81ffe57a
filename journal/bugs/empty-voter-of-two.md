# A move's stale source served again beside an empty target

**Found by** a model tester, with `--replicas 1`. A source crashed just after it had handed over its shard. The target removed it, committed a
message and restarted without its volume. The source returned and served: the message was committed twice, and a later one was lost once the volume was back.

**Cause.** The enlarged quorum of two voters accepted an empty one. It assumes that another voter holds each committed entry, but the removal of one
of two voters commits on the other alone. The controller had the same bug when it moved or shrank to one replica. Three or more voters do not:
the next membership still commits on two of them.

**Fix.** With fewer than three voters, an empty voter does not count. The exception is a replica that committed such a membership as leader, and has neither
restarted nor followed a leader since. No commit can have bypassed it, so it still repairs a target whose disk fails before the handover.

**Not chosen.** Never counting the empty voter: one lost disk would then stop a shard whose source is running and complete.

**Cost.** A group of two voters waits for the old disk if its leader's is emptied, or if its follower's is and the leader has restarted. The remaining replica cannot
tell whether it was removed. A leader does one more comparison and assignment per commit; that was not measured.

**Tests.** `EmptyVoterTest` and `SoleReplicaMoveScenarioTest`.
