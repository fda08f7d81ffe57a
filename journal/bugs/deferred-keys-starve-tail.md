# Deferred or released keys kept a queue's tail from being delivered

**Found by** a model tester: a worker deferred 400 keys over and over, and none of the 100 keys in the tail arrived in two minutes.

**Cause.** The tail admits a message when fewer than two keys are ready, or after two grants to keys that will be ready again. That was predicted when the key
was taken, from its message count and its failed attempts. A deferral, a release, a refused commit and a revoked grant count no attempt, so such keys were never counted.

| Option | Assessment |
|---|---|
| Count every grant | The keys that were ready before the tail started would admit tail messages long before their turn, and those would be copied as stragglers. |
| Count the grant when its lease ends uncommitted | Chosen. All such ends pass through `LeaseTable.revokeLease`, so no reason can be missed. |

**Cost.** None for a commit.

**Test.** `DeferralTest.keysThatAreDeferredAgainAndAgainDoNotStarveTheTail`.
