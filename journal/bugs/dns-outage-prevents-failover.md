# A DNS outage prevented a failover

**Found by** the `reports` tester, a model.

**Symptom.** While no host name resolved, one of three brokers was killed. 3 of 9 queues failed until the names returned.

**Cause.** Each loop opens its connections on demand, a failover needs new ones, and each began with a lookup.

**Fix.** `HostResolver` keeps each address's last answer, and uses it if a lookup fails or takes over 200 ms. One lookup per address runs at a
time, so a hanging name server collects no threads. A broker also looks up all others when the routing changes, at most every 30 s, since two
followers may never have connected. An outdated answer is harmless, because [the handshake identifies the broker](connection-reaches-another-broker.md).
A lookup that gets no thread now fails its connection instead of the event loop.

**Cost.** Those lookups. A process that starts during the outage has no answers.

**Test.** `HostResolverTest`
