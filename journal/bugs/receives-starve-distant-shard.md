# Receives starved a shard whose leader was farther away

**Found by** a model tester, as a regression of [the subscription's ticket](late-subscribe.md).

**Symptom.** With 10 ms of delay to one leader, an HTTP worker got 1,500 newer messages of a near shard and none of the 300 older ones of the distant shard.

**Cause.** A receive places its credit by the backlogs that shards reported to earlier receives. The near shard's grant ended each receive before the distant
shard's ticket arrived. That shard was never subscribed, so it never reported a backlog.

**Fix.** A ticket that arrives after the cancellation starts a `BacklogProbe`: a subscription without credit, which ends with its first report. The receive
does not wait for it, and a late copy of it gets no grant. Sending the request and its cancellation together would not do: a shard that reads both
in one batch reports nothing.

**Cost.** One subscription and one cancellation per probe. A client runs at most one probe per shard and queue at a time.

**Tests.** In `ReceiveBacklogTest`: `learnsTheBacklogOfAShardWhoseTicketArrivesAfterTheCancellation` and `probesAnUnresponsiveShardOnceAtATime`.

**Round trips above 250 ms.** The ticket and the grant take a round trip each, and both counted toward the stall timeout of 500 ms. A receive therefore bypassed the
distant shard and returned its grant. The client now records how long each shard's last ticket took, and extends the timeout by twice that, up to a quarter of the request timeout.
The defaults thus cover the 1.2 s after which a connection counts as silent. Above 500 ms, the first receive still bypasses the shard, since it has no measurement yet.
The cost is that a distant shard that does stall is bypassed up to 2 s later. `returnsTheOldestBacklogAtARoundTripOf300Ms` and
`returnsTheOldestBacklogOnceItHasMeasuredARoundTripOf700Ms` show it with a mock broker.
