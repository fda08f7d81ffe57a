# A transfer of leadership restarted the wait for a demotion

**Found by** a model tester, on releases 0.5.0 and 0.5.1 before this fix.

**Symptom.** One of three brokers was killed, and a shard's leadership moved 4.5 s later. A survivor that restarted 9 s after the kill then left that shard waiting for the dead broker, although a demotion is promised after 6 s.
The balancer alone made such a transfer in 3 of 15 faults of a campaign.

**Cause.** A broker times a peer's silence only while it leads or follows that peer in some shard. A successor that had only followed the other survivor started from 0.

**Fix.** When a transfer starts, the leader sends its successor the time that remains for each silent voter. Any frame from that voter ends the silence as before, and the successor still waits two election timeouts of its own.
Older brokers drop the message, and behave as they did. Safety does not depend on when a demotion starts.

**Rejected, by reasoning.** Refusing transfers until the demotion would delay graceful stops and the relief of an overloaded leader. Reporting at every tick would override a follower's own contact with a voter that lacks only its link to the leader.

**What remains.** A transfer in the last two election timeouts still delays the demotion by up to that long.

**Test.** `SplitAndMoveTest.transferDelaysNoDemotionAndDemotesNoVoterThatReturns`
