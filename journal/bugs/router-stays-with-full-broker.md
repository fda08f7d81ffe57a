# A Java client stayed with a former leader that had no connection slot

**Found by** the `java` tester, a model.

**Symptom.** A send failed with `OVERLOADED` after 59 s, while a new client's send was saved by the new leader.

**Cause.** `ShardRouter` left an unreachable broker only after `UNAVAILABLE` or `OUTCOME_UNKNOWN`, but a connection that is refused at the limit
yields `OVERLOADED`. The target also still counted as confirmed, so each routing refresh was ignored.

**Fix.** The router leaves an unreachable broker whatever the code.

**Cost.** If the full broker is the leader, a request that times out can end as `UNAVAILABLE` instead of `OVERLOADED`.

**Test.** `TargetChangeTest.leavesALeaderThatRefusesTheConnectionAsOverloaded`
