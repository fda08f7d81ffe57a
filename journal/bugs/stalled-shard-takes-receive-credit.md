# One shard with stalled reads made every receive of its queue empty

**Found by** a model tester. The [preference for old backlogs](receives-ignore-backlog-age.md) introduced it.

**Symptom.** Reads blocked on the shard with the oldest backlog. For 40 s, each receive returned nothing, although two other shards had 2,000 ready
messages.

**Cause.** Each receive gave all its credit to that shard. A shard cannot return credit for which it has started a read, and its backlog only grew
older.

**Fix.** If a backlog is reported and no grant arrives for 500 ms, the receive gives new credit to the shards that have a backlog and none. It returns
the grants beyond its limit without counting an attempt. The timeout then doubles, so that a cluster that is slow overall gets few surplus grants.
For 10 s, the client ignores the backlog ages of the shards that held the credit.

**Not chosen.** The backoff alone leaves the first receive of each client empty. Withdrawing the credit of a pending read would let no read finish
when all shards are slow.

**Cost.** A receive that meets a stalled shard takes at least 500 ms. Surplus grants cost a nack each.

**Test.** `ReceiveBacklogTest.bypassesAShardThatHoldsAllCreditWithoutGranting`, `returnsTheGrantOfABypassedShardThatExceedsMaxMessages`.
`givesItsCreditToTheShardWhoseBacklogWasOldest` had demanded the preference for a shard that granted nothing for 30 s; it now cancels each receive.
