# An outage of a destination shard made `OutboxRelay` hold the whole outbox

**Found by** a model tester.

**Symptom.** The shard of a destination queue had no majority for 85 s, or for 25 s with a restart of the relay. All pending rows were held as "may have been sent".

**Cause.** An open starts its epoch at once, but its response waits for the name's forwarded sends. Each open that timed out therefore left an epoch that the
counter lacked. Beside sent rows that are not yet deleted, the relay took that for a copy of the database.

**Fix.** An open returns an upper bound on the epoch of the name's last send, and the relay counts an unknown epoch only if that bound is above the counter's epoch.
The session row records the first epoch that ended at its last sequence, together with that sequence. So a send at an older broker, which keeps the field unchanged, invalidates it.
Without a valid record, the bound is the previous epoch, and the relay holds rows as before.

**Not chosen.** The tester suggested `epoch_ends`. It keeps the last epoch of each sequence, and a row of an earlier release lacks the ends before its upgrade, so it cannot prove where the unused epochs began.

**Cost.** An optional field in the open's response, another of about 10 bytes in a reopened name's row, and `NamedProducer.getPreviousSendEpoch`.

**Test.** `DatabaseEnvironmentTest.unusedEpochsAfterASendHoldRowsOnlyIfACopySent`.
