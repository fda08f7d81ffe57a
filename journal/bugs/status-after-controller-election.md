# The status listed running brokers as down after an election

**Found by** a model tester. For about 1 s after an election of the controller, running brokers were down and their shards `WAITING`.

**Cause.** A new leader answered before it had received their heartbeats.

**Fix.** It holds the request until each broker has reported or timed out. Listing silent brokers as up was rejected: a long-dead one would be up after every election.

**The fix caused a regression**, found by another model tester. Beside a dead broker the request timed out after 8 s, if
`control.broker-timeout-ms` was 9000 or elections were less than 3 s apart.

**Second fix.** The wait ends 1 s plus one heartbeat interval after the election, 1.5 s by default. A running broker finds the new leader sooner.
A broker that some shard's leader reports as a current follower is awaited for 3 s, so that a busy one is not listed as down.

| Five real brokers | Before | After |
|---|---|---|
| One is dead, and the controller is handed over eight times, about 2 s apart | 2 requests failed after 8 s | None failed; at most 1.6 s |
| The controller's leader is paused (3 runs) | 4.0-4.3 s | 2.7-2.9 s; only that broker was down |

**Open until c343a466.** Elections less than 1.5 s apart for a request's whole timeout, beside a dead broker. A shorter wait would list running brokers as down
after a leader's pause. The command then shows each broker's own view.

**Tests.** `BrokerFaultTest`. Its `answersBetweenElections1SecondApartWhileABrokerIsStopped` was expected to fail until then.
