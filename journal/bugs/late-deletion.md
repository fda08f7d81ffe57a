# A late deletion removed a queue that an operator had decided to keep

**Found by** a model tester, in a check of [the tickets](late-administrative-requests.md).

**Symptom.** A deletion through an isolated broker ended with `OUTCOME_UNKNOWN`. The queue still existed 12 s later, an update of it succeeded, and
100 messages were saved. When the partition healed, the queue and the messages were gone.

**Cause.** A deletion named the queue's ID and had no ticket. The ID protects a later queue of the same name, but not later writes to the same queue.
The deletion of a producer name and the removal of a broker had the same gap.

**Fix.** All three need a ticket. Any request that creates, changes or declares a queue invalidates the tickets for its deletion.
Sends do not, because the controller never sees them, so the ticket's 10 s bound that case.

A token's revocation has no ticket: no request keeps a token, and a late revocation only takes rights away.

**Cost.** One more round trip for each. A deletion is repeated while declarations of its queue arrive faster than that round trip.

**Tests.** `LateQueueChangeTest.lateDeletionDoesNotUndoALaterDeclaration`, `HttpLateRequestTest.lateDeletionWithATicketIsRefusedAfterALaterWrite`.
