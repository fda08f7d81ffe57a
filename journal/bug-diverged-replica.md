# An intact replica diverged silently after two false vouches

**Found by** the `known` tester, a model. It restored two brokers, vouched for both, and then started the third, which had 20 more saved messages. The status was healthy,
the third replica appended the new log to its old rows, and it crashed when it led.

**Cause.** A follower takes any compacted entry of a plausible term as matching, and a leader ignored a report of a committed entry that it lacks.

**Fix.** Until a follower has reported itself verified, each append request carries the leader's committed state: index, term and the last barrier entry of each broker. The follower compares
it with its own. If they cannot belong to one log, it accepts nothing and answers `HistoryConflict`. The leader then stops serving and lists it as `DIVERGED`, for as long as the answers continue.
Nothing is stored, so the operator can choose either history. They cannot be merged.

The tester's suggestion, to act on a reported commit that the leader lacks, misses most cases: the restored replicas repeat the lost terms, so once the new log is longer, it has
an entry with the same index and term. Barrier entries have random process IDs, and every restored broker gets one just after the point of its restore.

**What remains.** The conflict is missed if the terms fit and every broker whose barrier entries differ has restarted again beyond the intact replica's log. A new leader can serve for one round trip before the answer arrives.

**Cost.** One byte per append request, and the state in each request to a follower that is unverified or has not answered.

**Test.** `HistoryConflictTest`. The Raft simulation fails on any conflict, since it keeps to the fault assumption.
`conflictIsReportedAfterTheRestoredBrokersRestartAgain` shows the missed conflict, and is expected to fail.
