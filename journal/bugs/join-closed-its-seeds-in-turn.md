# A new broker waited for ever although a majority of its seeds ran

**Found by** a model tester. A broker without `cluster-id` had one dead seed, and another that was still starting. In 1 of 12 starts it never joined. Release 0.4 has it too.

**Cause.** An attempt that finds no majority closes its connections, since their handshakes name no cluster. The pool counted that close as a failure, and refused the next request while it reconnected.
Each attempt thus reached only the seeds that the previous one had missed. Once two seeds were out of phase, no attempt had both.

**Fix.** `ConnectionPool.closeConnection` forgets the address, so the next request waits for a new connection. The log line is now written at every 41st attempt: at every 40th, it always named the same of 2, 4, 5 or 8 seeds.

**Rejected.** Closing the connections only once a cluster is adopted. An init can also bind the broker to a cluster, and another cluster would then keep answering on them.

**Cost.** None.

**Test.** `OutdatedSeedTest.newBrokerJoinsWheneverTheSeedThatCompletesAMajorityReturns`; 3 of its 12 cases failed.
