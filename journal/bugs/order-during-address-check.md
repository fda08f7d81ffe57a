# An init could create replicas before the broker had started them

**Found by** a model, with a test that delays requests between brokers at random.

**Cause.** The check for a duplicate address postponed the start of the replicas, but a bootstrap order was executed meanwhile.
It created replicas on loops that had no broker ID yet.

**Fix.** A broker without an ID starts its replicas as soon as it gets one. An order has arrived at the advertised address, so it needs no check.

**Cost.** None.

**Test.** `BootstrapTest.orderDuringTheCheckOfTheAddressStartsTheReplicasFirst`
