# A congested link dropped the entries of shards that were catching up

**Found by** the simulator, with seed 44007637 on 28f853cc.

**Symptom.** Two shards needed a lagging voter behind a slow link. One caught up at about 40 entries per second, and the other at 4.

**Cause.** `PeerSendQueue` dropped entries once three windows waited, without telling the leader. The follower rejected every later request of that shard, which had still used the link, and the
leader probed and began again with a smaller window. The shard that had lost least kept the queue full.

**Fix.** A leader asks `SendPermits` before each request and each WAL read. While two windows wait, the shards take turns, one request each. Entries that were read for a queue that has filled meanwhile are read again later, so the bound on memory is unchanged.

| Simulated case | Before | After |
|---|---|---|
| Eight idle shards catch up by 80 entries each, at 20 KB/s | 6.6 s, 108 drops | 5.6 s, none |
| The same with 200 entries each | 16.4 s, 414 drops | 15.0 s, 198 drops |
| 80 entries each, with continued writes | 8.4 s, 218 drops | 6.3 s, 32 drops |
| Seed 44007637, with the fix enabled at its last fault: entries of the slower shard in 4.4 s; rejections on that link | 52; 101 | 139; 9 |

The remaining drops are probably deferred requests, which get their permit before they wait. Sending those of a catch-up at once changed nothing in the third case, and was not kept.

**What remains.** That seed still fails when it is replayed in this way: the link needs more than the check's 3 s for the entries that the voter lacks. That is the [known wait](stalls-after-demotion.md#seeds-with-a-lasting-fault-each) for a lagging voter, as in seed 42006841.

**Cost.** Two lookups in a hash table per append request, and a timer of 1 ms while a leader waits. Nothing was measured on real links.

**Test.** `PeerSendQueueTest.shardsThatCatchUpOverASlowLinkLoseNoEntries`
