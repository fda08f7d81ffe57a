# An unavailable shard made a worker's other leases expire

Found by the `http` tester, a model.

## Symptom

A Python or TypeScript worker held 600 leases while 6 of 15 shards had no quorum. About 360 leases of the healthy shards expired under
running handlers.

## Cause

A worker had 32 renewals in flight, and each one on a stopped shard took 8 s and was repeated. Its four commit requests were occupied in the
same way.

## Fix

`POST /v1/renewals` starts up to 1,000 renewals at once, so a healthy one takes effect whatever else is in its batch. A worker starts at
most 16 rounds per request timeout, and none waits for another. Retried commits have their own four requests. Java sends renewals per shard,
and was not affected.

The `check-clients` tester, a model, showed that this was not enough if the failed brokers hang. The errors of the stopped shards moved a worker
from a healthy broker to two paused ones in a row, each of which took a third of the lease. A retried batch now goes to up to five brokers at
once, which multiplies its requests while a shard is unavailable.

## Rejected

Separate slots for retried renewals were not built: the first renewals of 240 leases on stopped shards would alone occupy 32 slots for a
minute.

## Cost

One more HTTP route. A renewal can start up to a sixteenth of its timeout late. A Python worker starts with eight threads instead of three.

## Test

The tests of unanswered renewals and retried commits in `test_worker.py` and `worker.test.js`, and `HttpClientSupportTest`.
