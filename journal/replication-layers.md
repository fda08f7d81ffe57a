# Removing the class cycle in replication

**Problem.** 24 classes of `dev.tiller.replication` depended on each other, as counted from `jdeps -verbose:class`. Three things caused it:
`HostContext` held the loops that hold it, each part of a replica held the whole `Replica`, and a replica reached its loop and its
`LocalShard` in order to send, read and write.

| Change | What it removes |
|---|---|
| `LoopIo` has a loop's writes, reads and messages; `ReplicaLoop` keeps the ticks | A shard's dependency on the loop that drives it |
| `ShardIo` has a shard's ID, executor and log | A replica's dependency on the `LocalShard` that replaces it |
| The parts of a replica receive the node, the rows and callbacks | Their dependency on `Replica` |
| The `HostLoops` interface names what one shard asks of the others | The dependency of `HostContext` and the checkpoints on every loop |
| The `SnapshotReceiver.Target` interface | The pair `LocalShard`, `SnapshotReceiver` |

Calls still go both ways at run time, through three interfaces and the callbacks. No behaviour changed: six simulator seeds gave the same
369,329 trace lines before and after, apart from wall-clock timestamps, one logger name and line numbers.

**Not done.** Dividing the package into `snapshot`, `repair` and `leader` would make most of these classes and fields public.
`HostContext` is still a context object with fields.
