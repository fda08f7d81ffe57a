# On a full disk, a held output blocked another stage that writes to its queue

**Found by** a model tester.

**Symptom.** One stage wrote outputs of 70 KB to `middle` and `audit`, and the worker of `middle` also wrote to `audit`. One commit got `OUTCOME_UNKNOWN`,
and the others got `OVERLOADED` until the volume was enlarged.

**Cause.** The output for `middle` is deferred, so that in `audit` is held and uses the allowance which `middle` needs to drain.
`GrowthLimiter.createDeferralFilter` exempted other sources' held bytes, but `isOutOfSpace` counted them.

**Fix.** One test now decides refusals and deferrals, and `check_queue_id` names its source. That is not enough if both stages are on one shard, or if
their outputs share a key. Those cases use the [allowance of blocked queues](held-output-deadlocks-full-disk.md).

**Cost.** One field in a poll. Each source can now also decide commits for its allowance of held outputs.

**Tests.** In `DeferredTransferTest`: the `heldOutputDoesNotBlockAStage` tests and `outputsBehindAHeldOneDoNotBlockTheirStage`.
