# A receive returned nothing although a shard had reported ready messages

**Found by** the `clients` tester, a model.

**Symptom.** Over a round trip of 240 ms, 7 of 10 `tiller receive` commands printed "No message is ready" for a queue of three shards with 20 ready
messages.

**Cause.** The linger of 200 ms, which is meant for filling a batch, also ended a receive that had no message yet. Moving the credit from an empty
shard takes two round trips.

**Fix.** While a backlog is reported, a receive waits for its first grant for up to half the request timeout, and lingers from that grant on. A shard
with credit reports when others have taken its backlog, so a lost race ends the receive at once.

**Cost.** If a shard withholds the messages that it reports, an empty receive takes that half of the timeout instead of 200 ms.

**Test.** `ReceiveBacklogTest`
