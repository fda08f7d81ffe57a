# A span said `dead_lettered` for a message that another worker had committed

**Found by** a tester (a model), who paused a worker beyond its lease before its handler called `deadLetter`.

**Symptom.** The span had the outcome `dead_lettered`, the dead-letter queue was empty, and nothing was logged.

**Cause.** `LeasedRun` reported the handler's decision before it sent the nack that carries it, and told nobody of that nack's failure.
The same held for `nack`, `defer` and `park`.

**Fix.** These outcomes are reported once the nack has its result. If it fails or is never sent, the outcome is `commit_failed` or
`commit_unknown`. The error listener gets the failure of such a nack, as it does in Python and TypeScript unless the lease has expired.

**Cost.** These spans last one replicated write longer.

**Test.** `OpenTelemetryTest.deadLetteringAfterTheLeaseHasEndedIsAnError`.
