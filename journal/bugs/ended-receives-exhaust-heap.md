# Ended receives kept their bodies during an outage

**Found by** a model tester, in the fix for [lost grants](stopped-consumer-loses-grants.md). 1,200 HTTP workers waited in long polls while one shard of their queue
became unavailable. After about 840 of them had received 1 MiB from another shard, their broker ran out of its 1 GiB heap.

**Cause.** The subscription that revokes lost grants retries for 60 s. It referred to the ended receive, and so to its bodies, which no pool counted any more.

**Fix.** A receive that has no credit outstanding and has delivered its result detaches itself. The revocation keeps only the route key and token of each lease.

**Cost.** One small object for each lease that a subscription lists.

**Test.** `LostGrantScenarioTest.revocationDoesNotRetainTheResultOfItsReceive`
