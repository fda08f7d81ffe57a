# The status listed running brokers as down after an election

**Found by** a model tester. For about 1 s after an election of the controller, running brokers were down and their shards `WAITING`.

**Cause.** A new leader answered before it had received their heartbeats.

**Fix.** It holds the request until each broker has reported or timed out. Listing silent brokers as up was rejected: a long-dead one would be up after every election.

**Cost.** While a broker is dead, the status is delayed until 3 s after an election.

**Test.** `BrokerFaultTest.listsOnlyTheStoppedBrokerAsDownDirectlyAfterAnElection`

**The fix caused a regression**, found by another model tester. With `control.broker-timeout-ms=9000` and a dead broker, the wait exceeded the request's timeout of 8 s.
That is open; the wait needs a bound of 3 s.
Expected to fail: `BrokerFaultTest.answersWithin3SecondsOfAnElectionDespiteALongBrokerTimeout`.

**Still open.** Each election restarts the wait, so elections less than 3 s apart beside a dead broker can still time out the status. No fix was attempted.
Expected to fail: `BrokerFaultTest.answersBetweenElections2SecondsApartWhileABrokerIsStopped`.
