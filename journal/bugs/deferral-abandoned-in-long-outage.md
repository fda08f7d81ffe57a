# Python and TypeScript abandoned a deferral in a long outage

**Found by** a tester (a model), whose handler called `defer` while its shard was down for 80 s.

**Symptom.** With `max_attempts` 1, the healthy message was dead-lettered with "lease expired".

**Cause.** Only [a release](release-abandoned-in-long-outage.md) was retried beyond `send_timeout`. A deferral is sent as a nack, so it was
dropped, and the lease expired after the outage. That also turned `park` and `dead_letter` into a plain retry, and lost a nack's delay.

**Fix.** Every nack that a handler causes is retried as a release is.

**Cost.** A worker's `close` in an outage waits for pending nacks up to its timeout, as it does for releases.

**Test.** `OutageConformanceTest.handlersDecisionOutlastsTheSendTimeout`.
