# One broker with a hung store or hung reads stopped the cluster

**Found by** the `power` tester, a model.

**Symptoms.** The writes of one broker's checkpoint store blocked, while its log worked and its buffers stayed small. The status was healthy, but a merged shard that it led
took no send, deletions and backups waited for a merge, it could not be drained, and its log filled the volume until all shards refused sends. With hung reads instead,
it reported a full disk with half of the volume free, and all shards refused sends too.

**Causes.** A checkpoint counted as stalled only by the size of the write buffers. Nothing ever removed such a broker from its quorums. The free space was measured on
the reader threads, and every admitted byte counted as used until the next measurement.

**Fix.**

- `StorageHangDetector` measures the time in which the checkpoint writer, or all reader threads, have had work and made no progress. Progress of the writer is a finished task,
  or a byte or sync of a RocksDB flush or compaction.
- From 10 s on, that is a stall like the others: the broker gives up its leaderships, the status names it, and its peers' `/safe-to-stop` does not count on it.
- From 30 s on, `StorageWatchdog` halts the broker, as soon as each of its shards keeps a quorum without it. Two brokers that hang together see each other for 20 s before either could halt.
- The free space has a thread of its own.

A first version only transferred leaderships. In the simulator, a leader with hung reads could not read its last uncommitted entry for any follower, so no
transfer completed, and the follower that lagged for the same reason kept it from halting. A hung leader that cannot commit now steps down.

Another model tester found that the halted process stayed, with its ports open, until the flush returned: `Runtime.halt` runs RocksDB's static destructors, which join its threads. A halt now calls `_exit`.

| Option | Why not |
|---|---|
| The age of the writer's oldest task | A flush of 192 MiB at 4 MiB/s takes 48 s and must finish. |
| RocksDB's counter of flushed bytes | It changes only when a flush ends. The rate limiter's total and the counts of syncs change during one. |
| A probe file in the store's directory | It misses a hang of one file. |
| The thread's CPU time | A flush waits for another thread. |
| Halting unconditionally, like `LoopWatchdog` | A pause of shared storage would stop all brokers, and a broker that a quorum needs still commits from its log. |
| Ignoring peers until the disk returns | That is a second kind of absence for every link, heartbeat and probe. A halt exists already. |
| The whole `/safe-to-stop` check | It requires the broker's own replicas to be complete, which a hung store prevents. |

**Limits.** A disk on which two consecutive syncs take over 30 s counts as hung. A hung read beside others that complete only moves leaderships, and only if a leader waits for it.
A broker that cannot halt stays degraded.

A model tester blocked all stores at once. The broker whose checkpoint came over 20 s before the others' halted, because a store without work never counts as hung. From feature level 5, a broker
that has hung for 10 s has its peers write one record, which costs each a flush. Peers whose reads would hang, but that read nothing, still count as healthy.
The test is `HungStorageScenarioTest.noBrokerHaltsIfAllStoresHangBeforeTheOthersNextWrite`.

**Cost.** One thread per broker, two atomic increments per batch of reads, and a query of RocksDB's counters per tick while the writer is busy.

**Tests.** `HungDiskTest`, `HungStorageScenarioTest`, `StorageHangDetectorTest`, `StoreCountersTest.writeProgressChangesDuringASlowFlush`
