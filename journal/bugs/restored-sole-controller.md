# A restored broker started a second controller

**Found by** the `operator` tester, a model. In a cluster with three replicas, it set the controller's replica count to 1, copied that broker, set the
count to 3 and restored the copy. The broker served as the controller by itself, and gave a new queue the ID of an existing one.

**Cause.** A sole voter trusts its disk. It has to: a copy from that time is identical to the disk after an ordinary restart, when no other
replica exists that it could ask.

**Fix.** The controller never has fewer replicas than the other shards. `cluster configure` refuses such a count, and one that is already stored is
raised. A cluster with three or five replicas thus has no time to which a restore is unsafe, and never passes through two voters.

With `--replicas 1`, the controller can still have one replica before it grows or moves. After a restart, that replica is now unverified and does not campaign until each
broker in its metadata cache has reported no later membership of the controller, or an operator vouches for it. A restored one instead follows the real leader, or is removed.

**Not chosen.** A timeout for the answers: a longer partition would bring the bug back. A majority of the brokers: the controller can have moved to any one of them.
The same wait for queue shards: with one replica, every restart beside a stopped broker would stop more queues, and a restore loses their messages anyway. It was [added later](restored-only-replica.md).

**What remains.** [Stale and emptied peers](stale-peer-confirms-controller.md) needed a second fix. A copy from before any other broker joined has no fix. Take a broker that restarts in a cluster that never grew, and that copy restored while the others are
unreachable. Both have the same disk and receive the same messages, and the first must serve.

**Cost.** `--controller-replicas` below `--replicas` is refused. An only controller replica that restarts while another broker is down waits for that broker or a vouch.
Two fields in the list of replicas.

**Tests.** `ClusterOperationsTest.controllerNeverHasFewerReplicasThanTheOtherShards`. In `RecoveryLimitScenarioTest`,
`brokerRestoredToWhenItWasTheOnlyControllerReplicaStartsNoSecondController` and `onlyControllerReplicaWaitsForAStoppedBrokerAfterARestart`;
`brokerRestoredToWhenItWasTheOnlyBrokerStartsNoSecondController` is expected to fail.
