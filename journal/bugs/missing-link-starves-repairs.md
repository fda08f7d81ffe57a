# One missing link to a new broker stopped the repair of unrelated shards

**Found by** a model tester. Broker 4 replaced a dead broker and had no link to broker 1. The shards of broker 2 still had two replicas after 330 s.

**Cause.** A move without contact excluded its target for all shards for 2 minutes. After each such backoff the planner chose the same two shards
of broker 1, in key order. They held both move slots until the next backoff began.

**Fix.** `MoveTargets` keeps the backoff per pair of leader and target. It applies to all shards only if the target also reports that its address is
unreachable. The target's fault in the status names the leaders. A leader that has no other target passes the shard to a voter that has no backoff for that target,
so voters without links take one turn each per backoff.

**Cost.** Each leader without a link occupies the target's move slots for 12 s per backoff. A new leader of the controller does not know the backoffs,
so handing it over at once hid the fault from the status. It is handed over at the backoff's end, and so repaired 2 minutes later than other shards.

**Test.** `MoveTargetScenarioTest.missingLinkToOneLeaderDoesNotStopTheRepairsOfAnother`, and its two tests of the only target.
