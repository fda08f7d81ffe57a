# A new leader demoted a voter within a pause of 5 s

**Found by** the `leads` tester, a model.

**Symptom.** One broker led every shard, so the other two exchanged no frame. A leadership moved to one of them while the other was paused, and it demoted that
voter after 2 s instead of 12. When the first broker then died, the two running ones had no quorum.

**Cause.** `AbsentPeers` started a peer's deadline whenever the failure detector suspected it, which it also does for an idle peer. The deadline then stayed expired.

**Fix.** Silence counts only while this broker expects frames: each tick of a leader names its followers, and each tick of a follower its leader. A silence survives
a gap of two election timeouts, which covers an election or a split, and otherwise starts again. A refused connection counts as an expectation.

**Rejected.** Starting the deadline only for an expected peer, and keeping it until a frame arrives: a leader that dies and returns as a follower may never send this broker one.

**Cost.** A broker that shared no leader with the absent voter waits the whole delay after it becomes a leader.

**Test.** `DemotionScenarioTest.newLeaderDoesNotCountTheTimeInWhichItExpectedNoFrame`
