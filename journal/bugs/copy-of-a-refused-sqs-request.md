# A proxy's copy of a refused SQS request takes effect

**Found by** model testers. A send gets `OverLimit`, room is made, and a proxy's copy of that attempt is stored. A caller that has sent the message again gets it twice.

**Partial fix.** A gateway already [records the attempts that it has refused](sqs-send-stored-after-a-limit-refused-its-retry.md). It now refuses a request with the same invocation ID and attempt number.
That covers one broker, its last 32,768 refused calls, and SDKs that number their attempts.

The shard's leader also remembers the attempts that it has refused, in `RefusedAttempts`. That covers `max_depth` and quotas for copies at any broker, including one that is already in flight.
A gateway repeats an overloaded send by itself, so each HTTP request has a random execution ID, and only the execution that was refused first may continue. The others get a 500, since that one can still succeed.
The table is in memory, with 27 attempts per MiB of `queue-memory-bytes`, and is lost when the leadership moves.

**Why no complete fix exists.** Let gateway A be cut off, and the copy go to gateway B. The shard sees the same request, with the same date, whether A has refused the original or never got it,
and in the second case it must store it. So A can refuse truthfully only once the date has expired: after 5 minutes for a send, and 60 s for a purge. The native APIs avoid this with a ticket or a sequence, which SQS lacks.

| Option | Assessment |
|---|---|
| Answer every failure with 500 | True, but the copy has the same effect, and no SDK could tell a full queue from an outage. |
| Delay each refusal until its date has expired | SDKs time out first, and each refusal would hold a connection. |
| The shard logs each attempt that it refuses | It would add changes of the leader, but not outages. Each refusal would write a row, which a rate limit or a full quota exists to prevent. Not built. |
| The shard refuses every send that is dated before its last refusal | It needs one number, but each refusal would exclude a sender with a slower clock for the difference. |

**Cost.** One lookup under the gateway's lock per message group, and one in the shard per message. Two fields of `Idempotency`, which a leader of 0.5.0 ignores, add 20 bytes to a request's message. A proxy that repeats a 429 gets a 503 or 500, so the SDK's next attempt has to store the message.

**A 500 without a proxy.** In one run, a model tester got `InternalFailure` for two batches that a full queue did not store. Six more runs on a loaded machine, with about 70,000 refused entries, had none.
By the code, that takes an attempt without an answer, as at a change of the leader. The gateway cannot know then that nothing was stored, so the answer is true.

**Tests.** In `OutcomeTest`, `copyOfARefusedAttemptIsNotStoredButTheNextAttemptIs` and `copyOfARefusedAttemptIsNotStoredByAnotherBroker`; `IdempotentSendTest.refusedAttemptIsStoredOnlyByItsOwnExecutionOrTheNextAttempt`.
`OutcomeTest.copyOfAnAttemptThatReachedNoShardIsNotStoredByAnotherBroker` is expected to fail.
