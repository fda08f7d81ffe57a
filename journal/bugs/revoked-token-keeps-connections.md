# A revoked token kept its subscriptions and memory

**Found by** the `guards` tester, a model.

**Symptom.** Idle `WatchLeader` calls of a token filled the pool for frames, and still did so after its revocation: another token's send got 503.
A subscription without credit still received the queue's backlog, and stayed in the list of workers.

**Cause.** Rights were checked only for a new request or a grant. Nothing ended what was already waiting, and a connection could hold any number
of watches.

**Fix.** `RevocationMonitor` closes a connection 1 to 2 s after its broker has learned of the revocation, which ends all its calls. The delay lets
requests in flight get a definite answer. Backlog reports stop at once. A repeated watch answers its predecessor, so a connection holds one per shard.

**Cost.** One lookup per second for each connection of a token. A request that is still pending at the close has an unknown outcome.

**Test.** `RevokedConnectionScenarioTest`
