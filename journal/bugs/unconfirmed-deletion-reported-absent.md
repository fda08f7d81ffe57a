# A repeated revocation reported a token as absent while a shard still served it

**Found by** a check of recorded client histories. A revocation ended with `OUTCOME_UNKNOWN`, its repetition got `NOT_FOUND` at once, and a cut-off shard still accepted the token.

**Cause.** The client first reads the token's ID, and that read ignored the [barrier](../metadata-barrier.md). A deletion of a queue by name had the same mistake.
Repetitions by ID, and of a change of settings, already waited.

**Fix.** The controller refuses with `UNAVAILABLE`, which clients retry, to report a name as absent while its tombstone is unconfirmed. A token's tombstone now keeps its name.
Listings, and the lookup for a send, still omit the name at once.

**Cost.** Describing such a queue waits for the same shard as its deletion.

**Tests.** `TokenTest.tokenIsReportedAsAbsentOnlyOnceItsRevocationIsConfirmed`, `ControlLimitTest.queueIsReportedAsAbsentOnlyOnceItsDeletionIsConfirmed`
