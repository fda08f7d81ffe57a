# A late copy of an administrative request undid a later one

**Found by** the `features` and `history` testers and a design review, all models.

**Symptom.** The client closes a connection after 1.2 s of silence and repeats its request, but the kernel can still deliver the first attempt.
With every command reporting success:

| Late request | Result |
|---|---|
| `queue update --state-ttl 1s`, after a later `--state-ttl 0s` | The queue's states were deleted. |
| `queue create`, after `queue delete` | The queue existed again. |
| `producer reset`, after a second reset or a deletion | 100 new messages were reported as duplicates and never stored. |
| The open of a named producer, after the next open | It fenced its successor. |
| `broker drain`, `cluster configure` | A cancelled drain resumed, and the controller shrank to one replica. |

**Cause.** These requests were idempotent, which does not make them safe after a *different* request.

**Fix.** `TicketIssuer`. A guarded write runs only with a ticket that this leader issued, less than 10 s ago and after the last write to the
same object. Otherwise the answer is a fresh ticket, which `RetryingRequest` uses at once and a late copy's closed connection never gets.
It guards queue changes, joins, drains, the cluster's configuration, moves, leader transfers, named opens, resets, retries, discards and
purge steps. Deletions and removals name their object's ID, and [need a ticket too](late-deletion.md).

- A queue change that changes nothing needs no ticket, since N clients that declare one queue at once would otherwise need N rounds.
  It still invalidates the tickets for its settings. Otherwise a late `deletion_protection=false` would undo a confirmed `true`.
- The last writes are in a map of 1,024 objects, whose evicted entries raise a common lower bound. In the array of hashed counters that the
  review proposed, a frequently written object could starve another in the same slot for as long as the leader lasts.
- An expected version in each request was not built: the records of brokers and shards change all the time.

**Cost.** One more round trip for each such write. New protocol fields `Request.ticket` and `Failure.ticket`, and the code `STALE_TICKET`; a
Java client without them cannot make these writes. A write whose outcome was unknown can still run for 10 s if no other follows it.

**Tests.** `LateRequestScenarioTest` records every type of request that has an effect, and delivers its copies after a conflicting one.
It fails if a type has no case. `LateQueueChangeTest` and `TicketIssuerTest` cover the rules above.

Raw HTTP requests could still omit the ticket, until [the guards became required](unguarded-http-writes.md).
