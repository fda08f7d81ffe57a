# A broker that could receive no replica made the controller grow within one zone

**Found by** a model tester. With brokers in the zones a, b, c, a, a, a sixth joined zone b with a wrong advertised port. The controller grew to five voters,
three of them in a, and did not survive the loss of that zone.

**Cause.** The [automatic replica count](controller-majority-in-one-zone.md) included every broker that was up. The move to the sixth was cancelled and replanned within zone a.

**Fix.** A broker that is not a voter counts only if it is neither refused by `MoveTargets` nor slow.

**Limit.** An unreachable broker is tried again every 2 minutes. For the 12 s of each attempt, the controller has a fourth voter, so one zone has half of them.

**Test.** `ClusterOperationsTest.controllerDoesNotGrowForABrokerThatIsSlowOrUnreachable`
