# At a quota, an SQS batch was admitted entry by entry

**Found by** a model tester, with no fault. Under `max_sends_per_s`, 6 to 8% of the batches of a FIFO group were reordered. Under `max_bytes`, ten entries were `Failed` and three of them delivered.

**Cause.** The shard asked the quota for each message. Tokens that were refilled within the request admitted a later entry after an earlier one was refused, and the gateway's retry stored the rest behind it.
A stored prefix came back as duplicates in the SDK's retry, and the gateway gave the group's refusal to those too.

**Fix.** The quota decides once for a request, at its first new message, as it does for a producer's batch. If a limit refuses a group, its duplicates are `Successful`.
Making only the refusal permanent within a request would have kept the order, but still stored prefixes.

**Cost.** A request of idempotent sends can exceed a quota by its own size, as a producer's can.

**Tests.** `SqsSemanticsTest.quotaAdmitsOrRefusesAllEntriesOfABatch` and `OutcomeTest.duplicateSucceedsBesideAnEntryThatAQuotaRefuses`.
