# A request connection never checked which broker it had reached

**Found by** the `operator` tester, a model.

**Symptom.** In a rolling restart, one broker got the former IP address of another. A Java client with a cached DNS answer then got "the broker
does not lead shard 7" for good. When two brokers exchanged their addresses, no heartbeat reached the controller, and all brokers counted as down.

**Cause.** Only replication connections named their target. A pool keeps one connection per host name while it answers pings, so the wrong
broker's hint led back to the same connection.

**Fix.** The frame that accepts a `Hello` carries the broker's advertised address. `IdentityCheck` closes a connection, direct or relayed, whose
address some known broker advertises but which has reached another. The intended broker is then unreachable, so it is relayed until DNS is correct.
The check is repeated before each request, because a seed may be an alias until the routing is known. It is in the pool, so it also covers the stop
probe, vouching, relays and the grid.

**Cost.** One field in the handshake.

**Test.** `BrokerIdentityTest`
