# A late raw HTTP request destroyed later data

**Found by** model testers. [Tickets](late-administrative-requests.md) protected only the callers that sent them.

**Symptom.** A proxy delivered a copy of a request that had no `id` or `ticket`. A deletion removed a later queue, a purge deleted later messages,
and a `PUT` undid a later setting. A producer's deletion removed the name that had been opened again, so its sequence 1 was stored twice.

**Cause.** Such a copy has the bytes of a new request, and the gateway fetched the guards for it.

| Option | Verdict |
|---|---|
| Document the optional guards | That was the state before. The default loses data. |
| Count violations until an operator enables refusals | The default still loses data. |
| A `307` redirect to the guarded URL | A proxy that follows redirects would fetch the guard for its own late copy. |
| **Refuse with 428 and a `retry_url`** | Chosen. It breaks raw callers loudly, and the repair is one loop. |

**Fix.** `ApiRequest.startGuardedWrite` runs a request that lacks a guard with the empty ticket, which no leader accepts. The leader thus makes
all its other checks first: a missing queue, a missing right or deletion protection gets its own error, not a 428. The refusal of a stale ticket
stays `CONFLICT` for the released clients, and has a `retry_url` too.

- A `PUT` without a ticket is first tried as a creation, which also succeeds if the queue has those settings. Only its conflict leads to the 428.
  A late creation and a late open of a producer remain possible, and destroy nothing.
- **A second hole:** a purge may have a ticket without an `id`. A shard tracks purges by queue ID, so for 3 s it accepted the used ticket for a new
  queue of the same name on that shard. The gateway now writes the request's route key into the ticket, and treats a ticket for another one as empty.

**Cost.** One more HTTP request for each such write. No broker protocol changed.

**Tests.** `HttpLateRequestTest`. Its three tests of unguarded copies were expected to fail before.
