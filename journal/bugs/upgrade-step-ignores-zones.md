# An upgrade step put the controller's majority into one zone

**Found by** a model tester. The changelog told every cluster of five or more brokers to configure five controller replicas. With the zones
a, a, a, b and c, the loss of zone a then stopped the controller, which three replicas had survived.

**Cause.** Only the automatic count considers zones, and the step did not say so.

**Fix.** The instructions ask for five only if they fit with at most two per zone. A configured count is still obeyed, because five replicas
tolerate any two failed brokers, which an operator may prefer. The planner spreads them once the zones allow it. Until then, the status marks each voter of that majority as
`degraded` and says why. With fewer than three zones it says nothing, because no count or placement survives the loss of each zone.

**Not chosen.** Listing the controller's shard as unhealthy: upgrade scripts wait until no shard is listed.

**Test.** `BrokerFaultTest.namesAZoneWithAMajorityOfTheControllerUntilItsReplicasCanSpread`.
