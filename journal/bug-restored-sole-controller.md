# A restored broker started a second controller

**Found by** the `operator` tester, a model. In a cluster with three replicas, it set the controller's replica count to 1, copied that broker, set the
count to 3 and restored the copy. The broker served as the controller by itself, and gave a new queue the ID of an existing one.

**Cause.** A sole voter trusts its disk. It has to: a copy from that time is identical to the disk after an ordinary restart, when no other
replica exists that it could ask.

**Fix.** The controller never has fewer replicas than the other shards. `cluster configure` refuses such a count, and one that is already stored is
raised. A cluster with three or five replicas thus has no time to which a restore is unsafe, and never passes through two voters.

**What remains.** With `--replicas 1`, every shard trusts its disk, and the controller may have had one replica before it grew. A copy that was
made while a lower count was configured also stays unsafe. The fault assumption says so.

**Cost.** `--controller-replicas` below `--replicas` is refused.

**Test.** `ClusterOperationsTest.controllerNeverHasFewerReplicasThanTheOtherShards`. The test of a changed count now shrinks the controller from five
replicas to three instead of one.

**Why one replica has no complete fix.** Take two runs. In the first, the only controller replica restarts while the other brokers are down, or before any has joined.
In the second, the controller grows, and a copy from that same moment is restored while the others are unreachable. The broker has the same disk and receives the same
messages in both, and the first requires it to serve. Waiting for every known broker would stop the controller of the first run, so that the dead broker could not even be removed,
and would still miss brokers that joined after the copy. Forbidding the growth gains nothing, since restoring the only replica then loses the queue and reuses its ID too. Neither was built.
