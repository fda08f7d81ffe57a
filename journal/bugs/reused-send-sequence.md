# Python and TypeScript reported a lost message as saved

Found by the `http` tester, a model.

## Symptom

An anonymous producer sent A, B, C and D. B failed, C and D were reported saved, and the queue held A, B and D. Three triggers did it: a
load balancer that repeated B after a broker crashed, a late copy of a B that had been refused, and a proxy's own JSON error.

## Cause

After any failure except `OUTCOME_UNKNOWN`, the client gave B's sequence to C, which the shard discarded as a duplicate. An HTTP refusal
describes one copy of a request, and the client cannot see the others. It also took any JSON with a `code` as a broker's refusal, and any
JSON with status 200 as a success.

## Fix

- After a failed request, an anonymous producer closes its session on the condition that the request's first sequence is not stored.
  `CONFLICT` means that a copy was stored, so the messages are reported saved. Success means that no copy ever will be, so the refusal is
  final. If the close fails too, the outcome is unknown. A sequence is never given to another message.
- A response counts only with the `Tiller-Cluster-Id` of the client's cluster, a known code, and one result per message.
- A proxy's 4xx status still selects a retry or a bisection, so a body limit in a proxy keeps working. It no longer proves that nothing was
  stored.
- A named send or a commit whose last answer from a broker is `UNAVAILABLE` ends as `OUTCOME_UNKNOWN`.

The first version deleted the session, and succeeded for an unknown one so that it could be repeated. The `check-clients` tester, a model,
showed that this reported a stored send as refused once its session had been trimmed. A conditional close now only fences the session, and
answers `SESSION_EXPIRED` if it is gone. The same tester found that a worker, which bisects a run after a proxy's 4xx, reported the later
messages as `LEASE_EXPIRED` although the first request had committed them. They are now unknown too.

## Rejected

Neither was built.
- An unconditional close after each failure stops the loss. But if a copy of a refused batch was stored, its valid messages are stored again
  in the next session.
- Treating `duplicate` as an error fails a send whose successful request a proxy repeated.

## Cost

`CloseSession` has the new field `unstored_sequence`, as does the HTTP close. A failed batch costs two closes and an open. A proxy that removes
the header no longer works. Speed was not measured.

## Test

`ConformanceTest`: `storedSendThatSeemsRefusedIsSavedAndKeepsItsSequence`, `namedProducersStoredSendsThatSeemRefusedAreUnknown`,
`successThatNoBrokerSentIsRetried` and `lateCopyOfARefusedSendStoresNothing`. `HttpClientSupportTest` covers the close.
