# Writing and restoring backups

## Problem

Replication was the only protection, and brokers tried to repair hand-copied disks while serving. A restore must work on other brokers, refuse a damaged
backup before anything serves, survive an interruption, and run at half the disk's speed. `backup-cut.md` covers the consistent cut, and
`docs/internals/backup.md` the result.

## Format

| Option | Result |
|---|---|
| RocksDB's files, or its backup engine | Not built. A file mixes the shards of one broker, so the broker count could not change, and every row would be stored three times. |
| Logical rows, one file per shard | Chosen. A forced recovery writes the same format from stopped directories. |

The first limit on a block was 256 MiB, so one flipped bit in a size could have exhausted a small broker's heap before any checksum was read. It is now 32 MiB.

## When a restore loads

| Option | Result |
|---|---|
| Verify, form the cluster, then load each replica | Not built. It reads the backup once more, and early shards serve while others can still fail. |
| Stage all rows, then form the cluster | Chosen. Verifying and loading are one pass, and a restart deletes staged rows by the marker of partial snapshots. |

- A broker can join through its seeds before its order arrives. If staged rows waited for the order, a lost order would leave their ranges reserved, and no snapshot
  could replace them. They therefore become replicas whenever the broker joins their cluster.
- The catalog does not travel in the order. A cluster at the default limit of metadata, with names of 195 characters, had a catalog of 16.2 MiB, above the limit of a request. It restored.
- The plan was one minimum value for all counters, above the largest stored one. That needs every shard's row before any is loaded. Raising each counter by the elapsed time needs
  only two timestamps, and keeps the lead of a counter whose leader's clock was ahead. Adding a constant instead would give two restores of one backup the same tokens.
- Marking old leases as `commit_refused` would have needed no change to the running shard, but that flag belongs to one message of a run, and a recovered prepare can commit that message.

## Speed of a restore

One broker on four shared cores, a backup in the page cache, three shards with rows. The machine had a load of 20 to 40 on 32 cores. `dd` with `O_DIRECT` ran just before each restore.

| Path | Rows | Restore | `dd` |
|---|---|---|---|
| Write batches | 4.2 GB, bodies of 2,000 bytes | 280 and 280 MB/s | 1,100 and 990 MB/s |
| Ingested table files | The same | 900 and 1,200 MB/s | 930 and 1,100 MB/s |
| Ingested table files | 1.0 GB, bodies of 100 bytes | 450 MB/s, in a run of 2.2 s | 1,200 MB/s |

Small rows miss half of the disk's speed. Write batches have one writer, one flush thread and a rate limit of 384 MiB/s. Ingestion had three traps:

1. The store finds its flushed batches by the highest sequence number of any file, which an ingested file raises. It now flushes before it ingests.
2. Each flush writes a file that spans all keys, so flushing the size sample after every ingestion would start compactions. The sample waits for the next write.
3. After a kill at 2.5 GB, the repeated restore's files landed above the deletion of the first one's, and compactions rewrote 3.9 GB. Compacting each range first reduced that to 2 MB.

Ingested values are not in blob files. Draining a million restored messages of 2,000 bytes took 17.6 s and wrote 690 MB to RocksDB, against 16.1 s and 260 MB in the original (one run each).

A backlog then moved into lists, whose rows went through write batches again. They are now packed into chunks, and ingested too. On an idle machine,
`tiller scenario restore-100` restored 2.6 GB at 928, 1,089 and 1,232 MB/s, where `dd` wrote 2,870, 1,859 and 1,880: a median of 59%.

| Change, before lists; 10.5 million rows on a loaded machine | Broker CPU, two runs |
|---|---|
| None | 8.7, 9.1 s |
| Direct buffers for `SstFileWriter.put`; rejected, since JNI checks each buffer's class | 8.8, 8.5 s |
| Comparing row keys without iterators | 7.8, 8.5 s |

A backlog of 10,000 keys leaves its tail, so `restore-100` loads ordinary rows, at about 700 ns of CPU time each. Over half of that is in RocksDB's table builder and the kernel.
The scenario had subtracted two process starts from each other; it now counts from the request, so its earlier figures are not comparable. Each row is one run of three rounds with 1.7 GB,
on four cores of their own beside other work.

| Code | Restore, MB/s | `dd`, MB/s | Ratio |
|---|---|---|---|
| Eight shards at once instead of four, and keys compared as arrays; not timed against four | 813, 736, 713 | 832, 1,545, 1,525 | 98, 48, 47% |
| Also reused `DirectSlice`s, which need no call back into the JVM | 1,039, 937, 850 | 2,024, 1,278, 1,586 | 51, 73, 54% |
| Also direct I/O (`backup-and-restore-direct-io.patch`); rejected | 950, 950, 842 | 1,367, 1,555, 2,811 | 69, 61, 30% |

We had expected an eighth from direct I/O, which is the page cache's share of the profile. **Small rows are bound by CPU at about 6 million a second,** so they miss half of a disk
that writes over 2 GB/s. What stands in the way is the builder's work per row. Bodies of 2,000 bytes on 10,000 keys reached 71, 137 and 99% of `dd`, and in tails, with direct I/O, 71 and 84%.

A repeated restore without a backup ID reported success for the backup that the brokers already had, although a newer one existed. It now fails, and names both.

## Who coordinates a backup

| Option | Result |
|---|---|
| The controller, with the job in its rows | Not built. It would survive a failover only by storing the S3 credentials. |
| One broker, in memory | Chosen. Its crash costs one backup. |
| Refusing a backup while another runs | Not built. After Ctrl-C the next one would wait for a timeout, and a new cut ends the previous one anyway. |

The start of a backup had no ticket at first. A late copy then started a backup, which would have cancelled a running one; `LateRequestScenarioTest` shows it.

Credentials come with the request, and never from the broker's environment or a metadata service, so an administrator's token gives no access to the machine's cloud account.
The price is that temporary credentials must outlast the backup. The S3 client retries only until a response begins, so `ResumingStream` continues a download.

## Cost under load

Three brokers and the load on four shared cores, 3,000 sends/s, and a backup of 2.9 GiB at the default rate. p99 was 58, 81 and 177 ms without a backup, and 69, 249 and 60 ms with one.
Other work on the machine dominates these figures, so the effect is not yet measured. `tiller scenario backup-under-load` measures it.

Two later runs gave each broker four cores, on a disk shared with other work. `freight.json` ran at 100,000 commits/s in three steps of 24 s, and a backup of 3.9 GiB, half of it from tails,
went to tmpfs at the default rate. It took 23 s, from the second step until 6 s into the third. All effects of the load were verified.

| p99, ms: first step | Second | Third | Broker CPU per commit, µs |
|---|---|---|---|
| 1,229 | 442 | 1,384 | 66, 70, 63 |
| 750 | 864 | 342 | 74, 80, 74 |

The backup costs about 5 µs per commit at that rate. **Its effect on p99 is still unknown,** since quiet steps of another run had 32 and 36 ms. The scenario at its full size did not finish within a limit of 265 s.

### At its full size

Both runs had a machine of their own, and wrote 10.3 GB to the disk that the three brokers shared.

| Scenario | CPU time withheld by the host | Peak, commits/s | p99 without the backup | With it | Duration | Slow flushes |
|---|---|---|---|---|---|---|
| Peak search, backlog, baseline | 88 s in 309 s | 48,000 | 1,139 ms | 672 ms | 55 s | 78 |
| Backlog, warm-up, peak search, baseline | 423 s in 345 s | 51,500 | 76 ms | **9,241 ms** | 63 s | 109 |

The first run passed, but only because its baseline followed the backlog's writes at once, so the scenario's order was changed. **The second misses the target.** Its stalls name flushes of 1 to 1.6 s,
and its baseline had no slow flush. The backup's writes to the same disk are the likely cause, but the host's contention is not excluded. We had expected the warm-up to raise the peak. It did not:
both searches ended at their third step, far below the main job's peak, for an unknown reason. The load was therefore lighter than the target states.

A run of the full size with the backup on tmpfs reached its time limit before the backup began, because storing the backlog took 113 s. On a loaded machine, a backup of 2 GiB beside 40,000 commits/s gave these
p99 values, in consecutive steps of 17 s:

| None | To tmpfs | None | To the brokers' disk | None |
|---|---|---|---|---|
| 90 ms | 159 ms | 141 ms | 217 ms | 156 ms |

The next step is the full size on another device. If that holds, uploads could pause while the log's flushes are slow, which was not built.
