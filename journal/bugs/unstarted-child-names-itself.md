# A broker whose store stalled during a split sent clients back to itself

**Found by** the `power` tester, a model.

**Symptom.** Half of a queue's sends failed for as long as the leader's checkpoint store was stalled, although the other two brokers had elected a leader for the new shard.

**Cause.** A child starts once its first checkpoint is durable. Until then the broker named the parent's leader, itself, in `NOT_LEADER`, and clients followed that.

**Fix.** It names no leader while its own child has not started, so clients try the next replica. That also helps clients of earlier releases.

**Cost.** During a split's flush, a retry can go through a follower, which names the same broker.

**Test.** `SplitAndMoveTest.leaderWhoseStoreDelaysAChildDoesNotNameItselfAsItsLeader`
