# Each retry of an open over HTTP started another epoch

**Found by** a tester (a model), with proxies that lost the reply of an open or repeated every request.

**Symptom.** Behind the repeating proxy, a Python or TypeScript open used about 50 epochs and then failed. After a lost reply, the retry
fenced a process that had opened the name in between.

**Causes.** The gateway drew a new `open_id` for each HTTP request, so the shard never recognized a repeat, and answered with a fresh ticket
that the client then used. The shard also knew only the current epoch's `open_id`, so the second symptom applied to the Java client too.

**Fix.** The ticket of an open carries a random ID, which later tickets of the same open inherit. The gateway derives `open_id` from it and
from the arguments. From feature level 5, the name's row keeps the IDs of four earlier opens, and refuses their retries with `FENCED_EPOCH`.

**Rejected.** An ID that is derived from the ticket's own fields could be equal for two callers, who would then share an epoch. An ID in
the body would be refused by release 0.4, and would not help existing clients. Giving up at each stale ticket would fail opens at every election.

**Cost.** Up to 35 bytes in the row of a reopened name, which each of its batches writes. A retry after five other opens still counts as a new open.

**Tests.** The two tests of an open in `OutageConformanceTest`; `ProducerTest.retryOfAnOpenDoesNotFenceALaterOneEvenWithAFreshTicket`.
