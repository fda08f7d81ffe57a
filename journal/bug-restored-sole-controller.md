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
