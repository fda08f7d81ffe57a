# Named producers and workers reported a refusal although another copy took effect

**Found by** a model tester, with a proxy that repeats requests of the Python and TypeScript clients.

**Symptom.** Sends failed with `QUEUE_NOT_FOUND`, `OVERLOADED` or `FENCED_EPOCH`, and were stored. A commit failed with `QUEUE_NOT_FOUND`, and its output existed.

**Cause.** An HTTP refusal describes one copy. Only [anonymous producers](reused-send-sequence.md) asked the shard about the others.

**Fix.**
- A named producer makes the same conditional close before it reports a failure. The shard clears the open's number, which fences its sends and keeps the epoch.
  If the close does not succeed, the outcome is unknown.
- A successor may have stored the sequence of a fenced producer, which must still get `FENCED_EPOCH`: after an unknown outcome it would open the name again.
  So the row keeps the last sequence of 8 ended epochs. Epochs that stored nothing share an entry.
- A worker reports a refusal only after its nack or release has ended the lease. If that gets `LEASE_EXPIRED`, it repeats the commit, whose answer covers all copies.

**Cost.** A failed named send takes one more request. A name's row, which each send writes, grows by about 10 bytes per ended epoch, for at most 8.
The request in flight is `OUTCOME_UNKNOWN` instead of refused if the name was deleted or reset, if more epochs have stored messages since than the row keeps,
or if the token can no longer close or nack. Speed was not measured.

**The Java client** reuses the sequences of a refused batch, but only if every attempt got its own refusal. Its connections and relays repeat no frame, and a
written request whose connection or leader is lost ends as `OUTCOME_UNKNOWN`, after which the batch keeps its sequences. This was checked by reading.

**Tests.** `ConformanceTest`: `lateCopyOfANamedProducersRefusedSendStoresNothing` and `storedSendWhoseCopyIsFencedIsUnknown`.
`ConditionalCloseTest`. In both clients, "a refused commit is resolved by the end of its lease".
