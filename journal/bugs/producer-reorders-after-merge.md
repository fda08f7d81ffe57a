# An anonymous Java producer reordered a key after a merge

**Found by** two model testers, independently and without any fault. A queue was created in the range that a merge had absorbed. A producer's first
sends to it were overtaken by later ones, and so were some at that queue's next split.

**Cause.** The producer made a session wait only when it created one, and only for sessions whose range had contained its start key. That covers a split.
After a merge, a stale route put the first sends into the retired shard's session. The next took the absorbing shard's, which either existed or did not start in the
retired range. That session's recorded range also lacked the absorbed keys, so a later part did not wait for it.

**Fix.** `RangeSessions` records which keys each session still owns. A send outside them starts a new session, which takes over its shard's range and waits for
every session whose range overlaps. The rule does not ask why the key has moved, so it also covers a stale view that brings a retired shard back.
Replaced sessions are deleted at a takeover that finds them idle.

**Rejected.** A barrier on the absorbing shard's existing session. The retired shard's session may itself wait for that one, since their split, so both would stop.

**Cost.** One more open per producer and merge, and one comparison per send.

**Tests.** `SendOrderTest.sendAfterAMergeWaitsForThoseToTheRetiredShard` and `sendAfterASplitOfTheAbsorbedRangeWaitsForThoseToTheAbsorber`.
