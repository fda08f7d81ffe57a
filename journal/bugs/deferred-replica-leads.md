# A deferred replica led without any version of its busy rows

**Found by** the `known` tester, a model, from a caveat in the documents. Under load it restored the leader and the undeferred follower from older copies.
The third replica had the longest log and was elected. The status was healthy, and all states and waiting messages were gone, or the brokers crashed in turn.

**Cause.** A deferred voter gets entries without the writes that later committed entries replace. Nothing recorded that such a log is valid only together with those
entries. A row that is rewritten every 500 ms is omitted every time, so the loss was as old as the load.

**Fix.** A compacted entry carries the leader's applied index at its compaction. The log and every checkpoint keep the maximum, so it passes through restarts, snapshots
and later leaders. A replica whose log ends before that index does not campaign, and reports `INCOMPLETE`. It already refuses candidates with shorter logs. Within the fault
assumption every quorum has a replica with all committed entries, so this never blocks an election.

The shard waits and restores nothing. It resumes when one of the two real disks is put back.

**Cost.** One byte per entry in a frame, and up to 10 bytes per compacted entry in a frame and in the log.

**Test.** `DeferredAppendsTest.deferredVoterDoesNotLeadTwoRolledBackReplicasWithoutTheOmittedRows`.
