# An SQS purge's first attempt deleted messages that followed its retry

**Found by** a model tester, who paused a gateway just after the controller had admitted a purge. The SDK's retry succeeded on another broker, and 20 messages were sent.
The gateway resumed within its 7 s and deleted them, in 4 of 6 rounds.

**Cause.** The [stamp](late-sqs-requests.md) was compared only once. The purge then accepted any fresh ticket from a shard, so it never noticed that another had overtaken it.

**Fix.** From feature level 5, `QueuePurge` records the stamp, obtains the first shard's ticket, has the controller confirm that the stamp is still the last, and deletes with that ticket, under the rules of an HTTP purge.
A later purge that is recorded before the confirmation makes it fail. One that is recorded afterwards invalidates the ticket before it can succeed.
A stale ticket, as after a change of leader, repeats the sequence within the request's 7 s.

| Rejected option | Reason |
|---|---|
| Check for a closed connection before the first step | A proxy may keep the connection open. |
| Obtain the ticket before the only write to the controller | A purge that fails for an unavailable shard would leave no stamp, and a copy could run later. |
| Fail at the first stale ticket | A change of leader would fail a purge that no other has overtaken. |

**Cost.** A purge makes a second request to the controller, which is followed by a wait of 20 ms, and one more request for each shard that it enters.
Of two concurrent purges, the earlier may now fail after 1 s, and an SDK retries it. No field is new.

**Test.** `PausedPurgeTest`. It staggers 24 purges around one pause, so it depends on timing to reach the bug, but not to pass.
