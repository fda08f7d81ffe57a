# The controller's fifth replica put its majority into one zone

**Found by** the `operator` tester, a model. Two brokers were added to zone a of a cluster in zones a, b and c. The controller grew to five replicas, three of them in a, and did not survive that zone's loss.

**Cause.** The automatic replica count depended only on the number of brokers.

**Fix.** With three or more zones, the controller has five replicas only if they fit with at most two in each zone. An operator's explicit count is not changed.

**Cost.** Such a controller tolerates one failed broker instead of two.

**Tests.** `ControllerReplicaCountTest`. `ClusterOperationsTest.controllerHasFiveReplicasWhileThereAreFiveBrokers` required five voters with three in one zone,
which is this bug. It now drains another broker, so that the remaining five fit.
