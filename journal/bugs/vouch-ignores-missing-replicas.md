# `broker vouch` succeeded while the broker's shards waited

**Found by** a model tester. With one replica per shard, a broker started without its volume and copied its replica of the controller. `broker vouch`
exited with 0, and the status said that its three waiting shards needed a snapshot, which no broker could send.

**Cause.** The command reads the broker's description, which listed only the replicas on its disk.

**Fix.** A broker that has any replica also lists those that only its metadata has, without state and with a wait reason. The status says that the broker
lacks the shard's only replica.

**Cost.** A vouch also fails for a missing replica that a leader has yet to create.

**Test.** `MissingVolumeTest`.
