# A low-level nack overtook the commit called before it

Found by the `java` tester, a model.

## Symptom

For a key with one message, a commit and then a nack ended with the commit refused as `LEASE_EXPIRED` in 9 of 10 tries.

## Cause

`RunSequencer` did not order the calls of a lease with one message, and the commit waited for the lookup of its output's queue. Sending in
order is not enough either, because the commit may be retried.

## Fix

Every lease is ordered. A call waits for the results of its predecessors unless it is for a later message, which the shard refuses until
they are committed.

## Cost

A few objects per low-level or HTTP commit; not measured.

## Test

`LowLevelClientTest.nackWaitsForTheResultOfItsMessagesEarlierCommit`.
