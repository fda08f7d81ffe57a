# With the forwarding grid, a missing link was not relayed

**Found by** the `history` tester, a model.

**Symptom.** Among 16 brokers, transfers over three refused links took 11.9, 16.9 and 0.2 s, instead of 0.2 s each without the grid.

**Cause.** The router asked for a relay through the follower that had named the leader. That answer had come through a forwarder, so there was no
connection to the follower, and the pool did nothing. Only a routing refresh that happened to choose the follower ended the stall.

**Fix.** The pool pings the follower, and the next retry relays over that connection. If the follower cannot be reached either, the router now knows
it, and falls back on any connected broker.

**Cost.** At a failover, a broker of a grid may open one connection to each follower that still names the dead leader.

**Test.** `TargetChangeTest.relaysThroughAFollowerToWhichItHadNoConnection`
