# A row that a damaged leader fetched survived its deletion

**Found by** the `known` tester, a model, which followed up a suspicion from a code review.

**Symptom.** Ten messages were saved and committed while broker 1 was the deferred replica. After a crash of all brokers and two
flipped bits on broker 1 only, nine were delivered and committed a second time. With one flip, key rows stayed without their messages
and the leader exited.

**Cause.** A deferred replica's log omits the insertion of a row that a later entry deletes. While the entry is held, the insertion
keeps the mark "the row is absent", which the deletion inherits and which cancels it. A damaged leader that cannot resign replaces its
unreadable ranges by a peer's rows. If that happened between the two entries, the row existed although the mark denied it, so the
deletion was dropped. The leader's snapshots then spread the row.

**Fix.** `RowExchange` discards the held entries, all of which it has just applied, before it stores a peer's rows. No later mutation
inherits a mark from before the exchange. This also covers an update that would have been applied as an insertion. The opposite case
needs nothing: if the peer omitted a write, the leader applies the committed entry that replaces it before it serves.

**Not chosen.** Clearing the mark whenever an omitted write is applied also works, but would leave a tombstone in the store for every
omitted row that a checkpoint separates from its deletion.

**Cost.** None outside a repair.

**Test.** `RowExchangeTest` stalls the followers' flushes for five durations. Four of them leave the deleted row without the fix.
