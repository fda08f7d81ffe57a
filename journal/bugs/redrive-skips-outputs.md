# A redrive skipped the outputs of completed commits on every run

**Found by** the `features` tester, a model.

**Symptom.** 20 commits each had outputs on two other shards. Three redrives of one output queue reported "moved 0, skipped 20" and exited with 0.

**Cause.** Such an output has a hold, and its shard learns that the commit is complete only by asking the source. The redrive never asked.

**Fix.** A step asks, and waits up to 5 s. A message that is still held is skipped with a refusal that says why.

**Regression.** The [pool for waiting reads](outage-starves-http-reads.md) cut that wait to 20 ms while it was full, and the step skipped such outputs again.
A model tester saw that in the code. The step now gets `OVERLOADED` and moves nothing. Its query continues, so the client's retry finds the answer.
While the pool stays full, a redrive therefore stops at an incomplete commit's output instead of skipping it.

**Tests.** `RedriveTest.heldOutputMovesOnlyIfItsCommitIsComplete`, `stepWithoutMemoryToWaitForAHoldIsRefusedAndSkipsNothing`
