# A proxy's copy of a refused SQS request takes effect

**Found by** model testers. A send gets `OverLimit`, room is made, and a proxy's copy of that attempt is stored. A caller that has sent the message again gets it twice.

**Partial fix.** A gateway already [records the attempts that it has refused](sqs-send-stored-after-a-limit-refused-its-retry.md). It now refuses a request with the same invocation ID and attempt number.
That covers one broker, its last 32,768 refused calls, and SDKs that number their attempts.

**Why no complete fix exists.** Let gateway A be cut off, and the copy go to gateway B. The shard sees the same request, with the same date, whether A has refused the original or never got it,
and in the second case it must store it. So A can refuse truthfully only once the date has expired: after 5 minutes for a send, and 60 s for a purge. The native APIs avoid this with a ticket or a sequence, which SQS lacks.

| Option | Assessment |
|---|---|
| Answer every failure with 500 | True, but the copy has the same effect, and no SDK could tell a full queue from an outage. |
| Delay each refusal until its date has expired | SDKs time out first, and each refusal would hold a connection. |
| The shard logs each attempt that it refuses | It covers limits on all brokers, but not outages. It makes a full or overloaded shard write a row per refusal. Not built. |
| The shard refuses every send that is dated before its last refusal | It needs one number, but each refusal would exclude a sender with a slower clock for the difference. |

**Cost.** One lookup under the gateway's lock per message group. A proxy that repeats a 429 at the same broker gets a 503, so the SDK's next attempt has to store the message.

**Tests.** In `OutcomeTest`, `copyOfARefusedAttemptIsNotStoredButTheNextAttemptIs`. `copyOfARefusedAttemptIsNotStoredByAnotherBroker` is expected to fail.
