# Journal

Each file records one design decision: the problem, the options with their numbers, and the failures. Unlike the docs, a file describes the code
of its time, so its paths and class names may have changed. A `.patch` file is an option or an unfinished change, and its entry names the commit
to which it applies. [bugs](bugs) has the cause of each fixed bug, under a name that states the symptom.

| File | Subject |
|---|---|
| [admission-by-delay.md](admission-by-delay.md) | Admitting sends by the delay of their work |
| [attribution.md](attribution.md) | Attributing latency |
| [background-rate.md](background-rate.md) | Background work that yields to the log |
| [backlog-order.md](backlog-order.md) | The order and the rate at which a backlog drains |
| [backup-and-restore.md](backup-and-restore.md) | Writing and restoring backups |
| [backup-cut.md](backup-cut.md) | A consistent cut for backups |
| [baseline.md](baseline.md) | Baseline |
| [bootstrap.md](bootstrap.md) | Bootstrap and broker identity |
| [bulk-load.md](bulk-load.md) | Loading and draining a backlog beside live traffic |
| [bulk-send.md](bulk-send.md) | Stopping a bulk send at a refused line |
| [bytes-of-a-backlog.md](bytes-of-a-backlog.md) | The bytes of a backlog |
| [cache-misses.md](cache-misses.md) | Cache misses and copies of the main job |
| [chaos.md](chaos.md) | Faults on real processes |
| [checkpoint-store.md](checkpoint-store.md) | The checkpoint store |
| [client-callbacks.md](client-callbacks.md) | Where the Java client runs callbacks |
| [client-credit-allocation.md](client-credit-allocation.md) | Credit allocation, runs and handler threads |
| [client-memory.md](client-memory.md) | Bounding what clients make a broker hold |
| [client-producer-sessions.md](client-producer-sessions.md) | Producer sessions in the client |
| [commit-window.md](commit-window.md) | Bounding commits in flight |
| [cost-of-bug-fixes.md](cost-of-bug-fixes.md) | What the fixes of protocol 3 cost |
| [cost-of-release-0.4.md](cost-of-release-0.4.md) | What the features of release 0.4.0 cost the main job |
| [cost-of-release-0.5.md](cost-of-release-0.5.md) | What the fixes of release 0.5.0 cost the main job |
| [cost-of-release-0.5.2.md](cost-of-release-0.5.2.md) | What all fixes since release 0.4.0 cost |
| [crashing-handlers.md](crashing-handlers.md) | Messages that crash their worker |
| [damaged-files.md](damaged-files.md) | Damaged files |
| [data-path.md](data-path.md) | Rebuilding the data path |
| [deferred-replication.md](deferred-replication.md) | Deferring the third copy |
| [delayed-messages.md](delayed-messages.md) | Delayed messages |
| [deleted-fault-tests.md](deleted-fault-tests.md) | Deleted fault tests |
| [delivery.md](delivery.md) | Delivery |
| [design-review.md](design-review.md) | Design review |
| [failover.md](failover.md) | Failover time |
| [feature-level.md](feature-level.md) | Upgrading one broker at a time |
| [fleet.md](fleet.md) | Climbing from 6 to 200 brokers |
| [flow-control.md](flow-control.md) | One design for flow control |
| [forced-recovery.md](forced-recovery.md) | Forced recovery |
| [full-disk.md](full-disk.md) | A full disk |
| [held-entries.md](held-entries.md) | Held entries |
| [history-checker.md](history-checker.md) | History checks of release 0.4 |
| [http-clients.md](http-clients.md) | The Python and TypeScript clients |
| [idempotent-sends.md](idempotent-sends.md) | Idempotent sends |
| [idle-backlogs.md](idle-backlogs.md) | Backlogs that nobody consumes |
| [idle-connections.md](idle-connections.md) | Idle connections |
| [interfaces.md](interfaces.md) | HTTP, the command line and TLS beside the Java client |
| [jvm-options.md](jvm-options.md) | JVM options |
| [kafka-with-lag.md](kafka-with-lag.md) | Kafka and Tiller with lagging workers |
| [keys-outside-memory.md](keys-outside-memory.md) | Timers and inspection of keys outside memory |
| [lease-clock.md](lease-clock.md) | The lease clock |
| [lease-storms.md](lease-storms.md) | Failover and expiry with 500,000 leases |
| [load-verification.md](load-verification.md) | Verifying a benchmark by identity |
| [log-archive.md](log-archive.md) | Catching up from the log after a long absence |
| [loop-migration.md](loop-migration.md) | Balancing a broker's event loops |
| [loop-pacing.md](loop-pacing.md) | Pacing event loops |
| [lost-grants.md](lost-grants.md) | Revoking grants that a worker never received |
| [main-job-results.md](main-job-results.md) | The main job against the baseline |
| [memory-measurement.md](memory-measurement.md) | Measuring memory growth |
| [merges.md](merges.md) | Merging empty shards, and trimming watermarks |
| [metadata-barrier.md](metadata-barrier.md) | Stale metadata and fencing tokens |
| [metadata-distribution.md](metadata-distribution.md) | Distributing metadata |
| [one-write-commit.md](one-write-commit.md) | A commit with one write of the body |
| [outbox.md](outbox.md) | The outbox |
| [overload-at-full-size.md](overload-at-full-size.md) | Overload on separate machines |
| [overload-collapse.md](overload-collapse.md) | Why an overload collapsed |
| [packets.md](packets.md) | Packets per commit |
| [partial-failures.md](partial-failures.md) | Missing links, slow handshakes and slow brokers |
| [performance-of-earlier-releases.md](performance-of-earlier-releases.md) | Measurements of releases 0.1.0 to 0.3 |
| [placement-and-balancing.md](placement-and-balancing.md) | Placement and balancing |
| [placement-by-capacity.md](placement-by-capacity.md) | Placement by capacity |
| [planner-thread.md](planner-thread.md) | The planner's thread, and the repair delay |
| [prepaid-commits.md](prepaid-commits.md) | Prepaying commits with many outputs |
| [probes.md](probes.md) | Probes for load balancers and restarts |
| [queue-hot-path.md](queue-hot-path.md) | Storing, granting and committing a message |
| [queue-rankings.md](queue-rankings.md) | Queue rankings and per-queue metrics |
| [queue-rows-and-paging.md](queue-rows-and-paging.md) | Queue rows and paging |
| [quotas.md](quotas.md) | Quotas |
| [raft-core.md](raft-core.md) | The Raft core |
| [redrive.md](redrive.md) | Redrive |
| [replica-scatter.md](replica-scatter.md) | How many peers a broker has |
| [replication-layers.md](replication-layers.md) | Removing the class cycle in replication |
| [restart-rule.md](restart-rule.md) | The rule for restarted replicas |
| [rolling-restart.md](rolling-restart.md) | Rolling restarts |
| [row-mutation-log.md](row-mutation-log.md) | The log carries row mutations, not commands |
| [scale-scenarios.md](scale-scenarios.md) | What the scale scenarios found |
| [seeds-of-release-0.5.md](seeds-of-release-0.5.md) | Seeds and planted bugs for the fixes of release 0.5.0 |
| [segment-allocation.md](segment-allocation.md) | Allocating log segments |
| [send-throttling.md](send-throttling.md) | Throttling sends |
| [sends-beside-a-backlog.md](sends-beside-a-backlog.md) | Sends beside a backlog |
| [setting-declarations.md](setting-declarations.md) | Declaring each setting once |
| [shard-layout.md](shard-layout.md) | Shard layout |
| [shard-sizes.md](shard-sizes.md) | Shard sizes |
| [shared-buffers.md](shared-buffers.md) | Shared buffers |
| [simulated-fleet.md](simulated-fleet.md) | A fleet in the simulator |
| [simulator.md](simulator.md) | The simulator |
| [size-of-the-log.md](size-of-the-log.md) | The size of the log |
| [snapshots.md](snapshots.md) | Snapshots |
| [splits.md](splits.md) | Applying a split |
| [sqs-api.md](sqs-api.md) | The SQS API |
| [staged-outputs.md](staged-outputs.md) | Staged outputs |
| [stale-state.md](stale-state.md) | A state computed from a replaced state |
| [starved-hosts.md](starved-hosts.md) | A broker whose host withholds its cores |
| [state-reads.md](state-reads.md) | Reading and checkpointing states |
| [state-ttl.md](state-ttl.md) | Expiring states |
| [steady-rate.md](steady-rate.md) | The sustained rate of three brokers |
| [steady-tail.md](steady-tail.md) | The slowest 1% of the main job, and its collapse |
| [stored-formats.md](stored-formats.md) | Archives of stored formats |
| [tails.md](tails.md) | Tails: waiting messages without key rows |
| [thread-scheduling.md](thread-scheduling.md) | Loops that wait for a core |
| [threads.md](threads.md) | Threads on four cores |
| [time-at-full-size.md](time-at-full-size.md) | Where the time goes on 200 brokers |
| [timers-and-expiry.md](timers-and-expiry.md) | Timers, message expiry and the delivery rate |
| [topics.md](topics.md) | Topics |
| [transfer-grid.md](transfer-grid.md) | Forwarding transfers through a grid |
| [values-in-the-log.md](values-in-the-log.md) | Leaving the bodies of waiting messages in the log |
| [voter-demotion.md](voter-demotion.md) | Demoting a silent voter |
| [wire-format.md](wire-format.md) | Wire format |
| [worker-assignment.md](worker-assignment.md) | Worker assignment, and the frames of clients |
| [write-ahead-log.md](write-ahead-log.md) | The shared write-ahead log |
| [write-buffer.md](write-buffer.md) | Write buffers and checkpoints |
