# An intact replica diverged silently after two false vouches

**Found by** the `known` tester, a model. It restored two brokers, vouched for both, and then started the third, which had 20 more saved messages. The status was healthy,
the third replica appended the new log to its old rows, and it crashed when it led.

**Cause.** A follower takes any compacted entry of a plausible term as matching, and a leader ignored a report of a committed entry that it lacks.

**Fix.** Until a follower has reported itself verified, each append request carries the leader's committed state: index, term and the last barrier entry of each broker. The follower compares
it with its own. If they cannot belong to one log, it accepts nothing and answers `HistoryConflict`. The leader then stops serving and lists it as `DIVERGED`, for as long as the answers continue.
Nothing is stored, so the operator can choose either history. They cannot be merged.

The tester's suggestion, to act on a reported commit that the leader lacks, misses most cases: the restored replicas repeat the lost terms, so once the new log is longer, it has
an entry with the same index and term. Barrier entries have random process IDs, and every restored broker gets one just after the point of its restore.

The first fix compared only each broker's last barrier entry, so one more restart of both restored brokers hid the conflict. A barrier entry now lists its 32 predecessors,
and the follower compares the one that was current at its own commit index. It also names the first index of its term, which shows a conflict if the lost log ends before the first new barrier entry.

**Not chosen.** A hash chain: the leader would need its value at any index that a follower can report, which is the same list. An unbounded list: a crash loop would grow every checkpoint.
Reporting a conflict whenever the list is too short: that stops a healthy shard.

**Beyond 32 restarts.** The conflict was still missed once every restored broker had restarted over 32 more times. A barrier entry now records whether its process was vouched for,
and such an entry is kept when it leaves the predecessors: the new entry takes it over, with those that it had taken over itself. One list in the last entry would be simpler, but earlier builds
report a conflict for a gap in the predecessors, and for a predecessor that lacks an unknown field of their own copy.

**What remains.** Each of the 33 lists keeps its oldest 32 entries, so about 1,000 vouches for one replica before the restore bring the old limit back. Any bound has such a case,
because a leader cannot tell which vouch was false. A leader of an earlier build drops one list with each barrier entry. A replica cannot report
entries that it does not know as committed, such as the last before its crash. A new leader can serve for one round trip before the answer arrives.

**Cost.** One byte per append request, and the state in each request to a follower that is unverified or has not answered. That state, and each checkpoint, grows by about 30 bytes per restart,
up to about 1 KiB per broker, and by about 30 bytes per vouch, up to 40 KB. Two new fields in `Barrier`.

**Tests.** `HistoryConflictTest`, `BarriersTest`. The Raft simulation fails on any conflict, since it keeps to the fault assumption.
`BarriersTest.evictedVouchShowsAConflictAfterMoreEarlierVouchesThanTheLimit` is expected to fail.
