# A former member with a new disk voted for a stale candidate

**Found by** a model tester. A shard moved from [1, 2, 3] to [3, 4, 5] while 3 was down. Broker 1 got a new disk. Later, broker 2 was restored from a copy.
The three elected a second leader, which lost a saved send, although only one replica was damaged.

**Cause.** The new disk had no tombstone, and nothing ever gave it one, so broker 1 voted as an empty replica for any candidate.

**Fix.** The metadata cache has the index of each shard's committed membership. A broker that has no rows and is no voter in it ignores vote and append requests
with a lower commit index. The last index would not do, since a stale log can have a long uncommitted tail.

A valid candidate that needs this broker's vote has added it again in a later membership. It now commits its previous membership when it campaigns, which
the presence of the last one proves to be committed, so it passes the test even after a restart.

**Cost.** One field in a vote request, and one map per change of the cached topology.

**Test.** `MissingReplicaTest.formerMemberWithANewDiskSupportsNoStaleCandidateOrLeader`
