# A vouched broker still voted after its replacement

**Found by** a model tester. It vouched truthfully for a broker that reached no peer, replaced that broker, and let the first process reach one peer.
Both sides of a partition saved 100 sends, and the shard ended as `DIVERGED`.

**Cause.** No barrier entry superseded a vouch, not even a later one.

**Fix.** A vouch claims the latest log position that the replica holds or has seen in a vote request. A barrier entry for another process at a later position
supersedes it. Every entry that is created afterwards and commits has a later position.

**Rejected.** The log's last index alone: uncommitted entries can have higher indexes than a later barrier entry. The replica's own position alone: a peer can
hold a barrier entry for an earlier process that never received it, and a true vouch would then be refused for good.

**Cost.** One byte per Raft message, and two terms per barrier entry. A vouch that is made while such a peer is unreachable must be repeated.
Another model tester found that the command skipped that repetition, because the replica counted as verified. So did the child of a split
that a vouched parent had created. A vouch now applies to every intact replica without a leader; see
`ClusterOperationsTest.repeatedVouchReachesAReplicaThatOnlyAVouchHasVerified`.

That went too far, as a third model tester suspected: a vouch for a replaced process that still ran let it elect a leader without a committed entry. A process that was verified
without a vouch now accepts none until it restarts. The child of a split [inherits its parent's vouch](vouch-for-split-child.md). See
`ReplacedProcessTest.vouchDoesNotReinstateAReplacedProcess` and `VouchTest`. After a restart, the replaced disk looks like any restored one, and a vouch for it is false.

**Tests.** `ReplacedProcessTest.vouchedProcessThatReachedNoPeerIsSuperseded` and `vouchCoversABarrierEntryThatAnEarlierProcessNeverReceived`. The Spin models have no vouch.
