# A repeated HTTP purge started at the first key, and did not finish

**Found by** a model tester, as a lead.

**Symptom.** While a producer kept refilling 20,000 keys, 40 requests in a row answered `"complete": false`. Pages had one row, to stand for a larger queue.

**Cause.** A request ends after 7 s, and the next one had no way to continue it. It spent its time on the new messages of the first keys.

**Fix.** An incomplete reply has `next_after`, which the next request and the console pass as `after`. It holds only the position. A continued purge needs its own
ticket, gets its own cutoffs and is audited like a new one. The same purge now completes in 33 requests.

**Not chosen.** Resuming without a parameter: a broker cannot tell a repetition from a new purge, which must delete the first keys' messages too.

**Limit.** A request without `after` is a new purge, so repeating it may never finish on a busy queue. That breaks no promise: each answer is true, and docs/http.md says to pass `after`.

**Tests.** `AdminScanTest.purgeContinuesWhereItsPreviousRequestEnded`, `purgeRefusesAMalformedCursorAndThatOfAnotherQueue`
