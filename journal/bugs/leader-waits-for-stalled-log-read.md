# A leader whose log reads stalled kept its shard from committing

**Found by** the simulator: seed 42011663 on a2c8080b, and by its description seed 7100456 on an unpublished commit. A restarted broker won an election while its reads were stalled.
Both followers lacked entries that it had only on disk, so nothing committed for 4 s, although those two were a healthy majority.

**Cause.** A leader stepped down for a stalled flush, but not for a stalled read of its log. The handover for hung storage starts only after 5 to 10 s, and needs a follower that is caught up.

**Fix.** A leader steps down, and does not campaign for two election timeouts, if all of these hold:

| Condition | Otherwise |
|---|---|
| A follower's next entries have waited for a read for two election timeouts, and for twice as long as the previous read took. | Leaders with equally slow disks replace each other without end. |
| The other followers and the leader are no quorum. | A shard that commits changes its leader. |
| The responding followers are a quorum without the leader. | Nobody else can be elected, and the read starts again. |

**Rejected.** No campaigns for as long as the read hangs. If another voter then fails, the replica with the longest log may be the only one that can win.

**Cost.** One pass over the followers at each tick. Stepping down is safe at any time, and no message changes.

**Tests.** `LogReadTest.leaderWhoseReadsHangIsReplacedIfItsQuorumNeedsThem`, which has five voters like seed 7100456; `leadersWithEquallySlowReadsDoNotKeepReplacingEachOther` and `leaderWithAStalledReadStaysIfNoElectionWouldHelp`.
`StorageHangDetectorTest.leaderThatCannotReadItsUncommittedEntriesStepsDown` expected the stall to last 9 s, and now requires a new leader after 4.5 s instead of 14.
`leaderWhoseReadHangsAfterASlowOneReportsTheStallAndStepsDown` shows that the check for hung storage is still needed: after a read of 9 s, this rule would wait for 18.
