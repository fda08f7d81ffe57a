# On a full disk, a held output blocks another stage that writes to its queue

**Found by** a model tester. **Still open.**

**Symptom.** One stage wrote outputs of 70 KB to `middle` and `audit`, and the worker of `middle` also wrote to `audit`. One commit got `OUTCOME_UNKNOWN`,
and the others got `OVERLOADED` until the volume was enlarged.

**Cause.** The output for `middle` is deferred, so that in `audit` is held and uses the allowance which `middle` needs to drain.
`GrowthLimiter.createDeferralFilter` exempts other sources' held bytes, but `isOutOfSpace` counts them.

**Possible fix.** Exempt them there too; `CheckQueueId` would have to name its source. It was not attempted, for lack of time.

**Test.** `DeferredTransferTest.heldOutputDoesNotBlockAStageThatWritesToTheSameQueue`, which is expected to fail.
