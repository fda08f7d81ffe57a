# A worker that was cut off used up a message's attempts

**Found by** a model, in [a run on many machines](../partial-failures.md). A shard kept granting to a silent worker until its credit was used up. Each grant cost a lease and an attempt.

**Cause.** A broker never pings a client, and an idle worker sends nothing.

**Fix.** When a lease expires and its worker has sent no update since that grant, the shard returns the worker's credit. A live worker adds it again at the next hint.
Noticing sooner would not recover the first grant, which may have arrived and so must run out.

**Cost.** After such an expiry, a live worker's next grant waits for one round trip. Grants during the first lease of a cut still expire.

**Test.** `ConnectivityScenarioTest.aWorkerThatIsCutOffGetsNoGrantAfterItsFirstExpiry`
