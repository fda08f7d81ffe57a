# A purge lost its count, or was refused after it had deleted messages

**Found by** the `known`, `features` and `history` testers and a design review, all models.

**Symptom.** With connection resets, a purge of 10,000 messages reported 9,232. A purge that met a shard without a majority answered
`UNAVAILABLE`, which means "no effect", after deleting 975 messages; with deletion protection set meanwhile it answered `CONFLICT`.

**Cause.** A repeated step got a new nonce and a count of 0. The client reported the failure of one step as that of the whole purge.

**Fix.** A step stores its count as a receipt, as a redrive's step does (`StepReceipts`), so a repetition gets it from any later leader. After
any deletion, a failure is `OUTCOME_UNKNOWN` with the count. The gateway ends a long purge between two steps, where it used to cancel one in
flight and omit its count.

The first receipt held the whole response. Its cursor kept the name of a deleted key on disk for the receipt's lifetime, which
`DelayPurgeTest` noticed. A repeated step now continues from its own position.

**Cost.** One small row and one read for each step.

**Tests.** `PurgeScenarioTest`, `PurgeStepTest.repeatedStepGetsItsCountAlsoAfterAFailover`
