# The status listed running brokers as down after an election

**Found by** a model tester. For about 1 s after an election of the controller, running brokers were down and their shards `WAITING`.

**Cause.** A new leader answered before it had received their heartbeats.

**Fix.** It holds the request until each broker has reported or timed out. Listing silent brokers as up was rejected: a long-dead one would be up after every election.

**Cost.** While a broker is dead, the status is delayed until 3 s after an election.

**Test.** `BrokerFaultTest.listsOnlyTheStoppedBrokerAsDownDirectlyAfterAnElection`
