# A backlog was not delivered after a partial redrive or purge

**Found by** the `commit` tester, a model.

**Symptom.** After a redrive of 2,000 out of 110,000 messages, every receive was empty.

**Cause.** The pager rests while enough keys are ready, and only a grant woke it. A redrive or purge walks the keys in the pager's order, so
it removed exactly those in memory, and nothing could be granted.

**Fix.** `KeyTable.releasePurgedKeys`, which both use, asks the pager for the next page.

**Cost.** None.

**Test.** `PagingTest.pagingContinuesAfterARedriveOfTheResidentKeys`.
