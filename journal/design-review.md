# Design review

Three reviews, each by a language model that wrote none of the code. No person took part. The first covers assumptions about
libraries and the kernel, the structure of the code, and fault tests that were changed after they failed. The
[second](#second-review) covers the logic of the queue service, the controller and the client, and what the first left.
The [third](#third-review) covers tests that were changed later.

## Assumptions about libraries and the kernel

The reviewer read the Netty transport, the RocksDB store, the file layer, and the allocation and recovery of the log. It found
no mismatch that can lose data.

| Assumption | Source | Result |
|---|---|---|
| Direct I/O still needs a sync | `open(2)` | Every batch is synced. A failed sync is fatal and never retried. |
| A new or renamed file needs a directory sync | `fsync(2)`, `rename(2)` | A segment and its directory are synced before the manifest lists it. Recovery syncs what a killed process left. |
| Without RocksDB's log, a crash leaves a prefix of the batches | `memtable_list.cc` of other releases; wiki pages "Known Issues" and "Atomic flush" | Memtables are committed in creation order. RocksDB tests this only with `atomic_flush` (pull request 9338), which a second column family would require. |
| Closing RocksDB may drop unflushed batches | rocksdbjni 11.8.1 Javadoc | Documented on `CheckpointStore`. Recovery also compares the store's log position with the log's extent. |
| A select strategy runs once before each poll | Netty 4.2.21 `NioIoHandler` | Holds. |
| A channel changes loop after the current task, and resumes reading | `AbstractChannel`, `AbstractNioChannel` | Holds. A flush between the two registrations would fail; the only caller sends only in response to a frame. |
| `TCP_NODELAY` is on by default | `DefaultSocketChannelConfig` | Holds. |
| A queued task runs after the input that is already readable | `SingleThreadIoEventLoop` | **Wrong for a task queued by a task.** Netty drains tasks for up to 1 s before it polls again. |
| `ByteBuf.internalNioBuffer` may be called | `ByteBuf` Javadoc | It is public but marked for internal use. Left; check it at each Netty upgrade. |

The reviewer reasoned that this costs little latency, because credit and memory limits bound such chains. That was wrong: a new
leader's scan of its leases used the whole second. `TimeSlicedLoopGroup` now polls after 2 ms of tasks.

Also left: closing any descriptor of a file drops the process's lock on it (`fcntl(2)`), so a refused second
`DataDirectory.open` in one process unlocks the first. RocksDB's own lock is unaffected.

Not checked: the JDK's source for `FileChannel.force`, and the log's assumption that a device writes a sector atomically.

## Structure

| Check | Result |
|---|---|
| Module dependencies | They follow the architecture. Only `storage` imports RocksDB. `gateway` and `simulator` construct clients from `client.internal`; left. |
| File size | The largest Java file has 434 lines, and no other exceeds 400. |
| Repeated code | Of the 200 highest-ranked matches, 190 share only a shape, such as option and schema declarations. The other ten are 6 to 17 lines, four of them in test doubles. One went with the dead code. |
| Unused code, by counting identifiers | Removed `ControlSettings.withPlanner`, two copy methods of `PlannerSettings`, and `RoutingTable.findShardById`. Two accessors in `verifier` were left to work in progress. No unread schema field was found; the count misses names that are declared twice. |
| Vocabulary, machine paths and diaries, by keyword search | Nothing found. |

`RaftNode.onSnapshotInstalled` and `isRemovedBy` have callers only in tests. A broker installs a snapshot by constructing a new
node, so the Raft module's simulation does not exercise the production path. The cluster simulator does. Left.

## Fault tests changed after they failed

### Failover with five voters: p99 limit raised from 50 to 100 ms

**Not as strict.** The test was not wrong: the system missed its target, with 19 of 1,000 seeds at 50 ms or more (p99 62 ms,
maximum 72 ms). The contract promises no failover time, and the property in the test's name is a failover within one tick of 100 ms.
The test now also requires p95 under 50 ms and the maximum under 100 ms. The original target remains unmet.

### A wall clock jump ends with its fault

**Justified, but not as strict by itself.** A clock left an hour behind may postpone delayed messages, so the old test demanded
more than the contract. The replacement no longer noticed if anything else stalled on a wrong wall clock.
`ClockScenarioTest` now requires lease expiry, transfers and draining while clocks stay an hour wrong, also across a change of
leader. Both scripts pass on 100 seeds. The first draft of one failed because it looked up the leader just after the jump, when
the cluster status named none; it now looks it up before.

### A bootstrap replica that is not durable counts as the damaged disk

**Strict enough in practice, but not shown to be justified.** The added condition was never true in seeds 1 to 140,000, so it
withholds no fault there. Evaluating it advances time by 1 ms per broker, which changes every schedule, so a seed that passes after
this change proves nothing. The original failure could not be reproduced: the four seeds recorded by that commit pass without
the condition. The reviewer therefore forced the case, as a power loss on every broker with one disk erased:

| Moment | Seeds with more than one replica | Failures |
|---|---|---|
| When `cluster init` returns | 918 | 0 |
| When the first queues have been created | 1,837 | 0 |

The same limit applies to all of `failed-seeds.csv`: a change to the schedule makes a seed a different run. Only a scripted
scenario keeps a bug covered.

### Others

The history of `simulator/` up to this review shows no other relaxation. The planted bug `reply-before-fsync` was replaced: it now
omits the sync, where it used to acknowledge before the flush. The planted bug `acknowledge-before-flush` covers the earlier variant.

## Second review

The reviewer read all production code of `queue` and `controller`, and `client.internal` apart from its conversions, against the
[guarantees](../docs/guarantees.md).

### Bugs

Each has a test that failed before its fix.

| Where | Bug | Fix |
|---|---|---|
| `Outbox.onAwaitCompletion` | **P3.** A deposed leader reported a commit as complete if no group of its own started at the hold's position. Its uncommitted group could span that position while its successor started one there. The destination then delivered one output before its sibling was stored. The 100,000 simulator seeds had not shown it. | An answer about a position at or above the oldest incomplete group waits for a log entry, unless that group is there to wait for. |
| `RaftNode` | A former sole voter verified itself after installing a snapshot from before its group grew. See [raft-core.md](raft-core.md). | A log behind its tombstone is not trusted. |
| `QueueDirectory` | An operation could join a lookup that was answered before its caller created the queue, and fail with `QUEUE_NOT_FOUND`. | A shared lookup that misses is repeated once. |
| `StagedMessage` | A Java key with an unpaired surrogate was encoded with `?`, so two keys shared one state. Only HTTP refused it. | The client refuses it. |

The comment on the first, "completion is permanent, so even a deposed leader's answer is true", was right about completion and wrong
about absence. The other answers that skip the log were checked for the same mistake: `completed_below`, `WRONG_SHARD`, a
transfer's `SEQUENCE_GAP`, backlog hints and heartbeat replies. Each is either permanent or only causes a retry.

Three defects of the controller were found by reasoning, and later reproduced by tests and fixed:

| Defect | Fix |
|---|---|
| A delayed duplicate of `RevokeToken` revoked a new token of the same name. | The request names the token's ID, which the client reads first. `DeleteQueue` already named the queue's ID, `DeleteProducer` an epoch that is never reissued, and each step of a purge a single-use nonce. |
| A retried `SplitShard` without a key split twice. | The request names the shard's end key, which every split lowers. The client reads it from the controller: a broker's stale routing table would make a new request appear as a retry. |
| `ListQueues` counted all matches for every page, so listing the catalog took quadratic time, on a loop that also serves shards. | Only the first page counts. Later pages start at their cursor and stop when full. |

### Structure

| Finding | Action |
|---|---|
| `gateway` imported `client.internal` | It uses `client.proxy.ClientGroup`. The simulator still constructs clients, because it injects their environment. |
| The Raft simulation installed snapshots through a method that no broker called | It follows the broker's path, which found the second bug. Four production methods went. |
| Two unused accessors in `verifier` | Removed |
| Rotation of the certificate and the cluster credential was untested | `RotationTest` follows the documented steps, and passed unchanged code. |
| Repeated code | The 25 highest-ranked matches are schemas, option declarations and request builders. None is in the Java code of `queue` or `controller`. |

### Tests that were changed after they failed

| Change | Judgement | Action |
|---|---|---|
| Failover with five voters: p99 limit of 100 ms | Not as strict | The system was fixed: p99 36 ms. The limit is 50 ms again, and the successor must now last for a tick. |
| Simulated clients get the current brokers as seeds | Justified, since a client needs one running seed. Not as strict: none started with a removed broker in its list. | The list keeps the removed brokers. |
| Three scenario scripts were corrected | The earlier versions were never committed, so only the final ones could be compared with the failure cases. Two lease scripts accepted `OUTCOME_UNKNOWN` although nothing can be trimmed in them. | They require the definite answer, and pass on 100 seeds. |
| The HTTP full-queue test repeats a send after a 503 | As strict. It repeats the same sequence, still requires a 429, and compares the depth with the confirmed sends exactly. | None |
| `expiry-storm` measures the other queues only during the storm | Stricter | None |
| `overload` floods queues without a declared rate | Justified, since the peak that it is compared with declares none. It is easier, because no splits in advance run during the flood. | None |
| `many-queues` warms the brokers up before it measures idle CPU | Justified for idle CPU, but it also warmed up the creation of the queues | Creation is measured on cold brokers again. |

### Later changes

The reviewer also read the changes to production code made after the first runs on separate machines: relays, frame spacing, shared
connections, the throttles, staged sends and the changes to the checkpoint store. None was found to break a guarantee. Two caused
lasting delays, and each has a test that failed before its fix.

| Where | Bug | Fix |
|---|---|---|
| `RetryBudget` | Sessions that had closed or timed out during an outage each took a token and earned none. They drained at 50 a second, ahead of the open ones. | Only a retry that sends something costs a token. |
| `FramePacer` | Only sends, commits and transfers moved the latency estimate. After a slow period, a connection that carried only reads or lookups kept its 40 ms interval for ever. | The estimate decays after 1 s without a sample. |

`TimeSlicedLoopGroup` assumes that `runScheduledAndExecutorTasks(1)` makes one bounded pass over the queued tasks and the expired
timers. That agrees with the method's Javadoc and source in public copies of other Netty releases. Likewise for RocksDB: the
rate limiter tunes itself within a factor of 20 (`kAllowedRangeFactor`), and partitioned filters need the two-level index, which is set.

## Third review

| Change to a test | Judgement | Action |
|---|---|---|
| `CapacityPlacementTest` allowed full utilization and had less noise | Weaker, and it hid [a bug](bugs/placement-does-not-settle.md) | Both values are restored. |
| The isolation test of `ConformanceTest` also passed if the last attempt ran first | Weaker | It repeats its setup until the attempt runs second. |
| `BacklogOrderTest` allowed 2.5 times the backlog after a clock jump | Needed only for a backward jump with keys outside memory | The other cases allow twice the backlog. |
| `DamagedDiskTest` avoided a compaction | Weaker, and it hid [a bug](bugs/damage-exits-broker.md) | Restored. Its 8 cases then passed 6 runs on two busy cores. |
| `FloodTest` allows 300,000 bytes after a flood | Justified: the measuring request reserves 262,144 | None |
| The scenario of an overloaded shard requires a lower rate | Justified: a queue that is split in advance missed the old one too | None |
| The scenario of wide queues deletes each queue after its case | Justified: all assertions remain | None |
| `AttributionScenarioTest` slows every thread of a disk that every quorum needs | Justified: the old stall hit one random thread | None |
| The simulator's leak check follows each buffer | Justified: [waiting requests always hold some](shared-buffers.md) | None |

Runs of the process and thread tests on busy CPUs found [a bug](bugs/unflushed-http-responses.md) and two tests that needed an idle machine.
In `ChainedOperationTest`, a routing table that took over 500 ms made two requests fail before they reached the mock broker. The test now loads it first.
`AuthenticationTest` counted a broker's start towards the 30 s for its refusal. The start now has the 3 minutes that `LocalCluster` allows.
