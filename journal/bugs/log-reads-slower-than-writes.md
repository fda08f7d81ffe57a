# Readers of the log never caught up with its writer

**Found by** the simulator: seeds 20001505 and 20005421 of 6,000 on commit fc1ca81b, after new workloads had added a steady load.

**Symptom.** In the first seed a broker was not ready for 120 s, although all its replicas were verified and had the whole log. In the second, a
snapshot restarted every 6 s, so a drain never ended.

**Wrong guess.** Both seeds have `max-inflight-bytes=1024`, which suggested [a replica that is slower than its shard](../snapshots.md#a-replica-that-is-slower-than-its-shard).
But the first follower acknowledged every entry at once, and the second receiver answered each chunk within 2 ms.

**Cause.** Three readers read the WAL with one read of a fixed size at a time, while a leader writes a whole window per round trip.

| Reader | Size of a read in these seeds, and by default | Observed |
|---|---|---|
| `ApplyCursor`, once entries are evicted | `max-append-bytes`: 256 bytes; 1 MiB | 800 entries behind, at 300 entries/s |
| `SnapshotSource`, for changes to the rows that it has sent | `max-batch-bytes`: 512 bytes; 4 MiB | 1 s behind, after which the WAL was released |
| `Replicator`, for a follower that is behind the cache | `max-append-bytes` | Probably why a follower in the second seed fell 230 entries behind and needed a snapshot |

By calculation, the defaults reach that limit when one shard writes 200 MB/s and a read takes 5 ms.

**Fix.** `LogReadSizer` adds to each read the bytes that were appended since the previous one, up to `max-inflight-bytes`. The reader
then gains its base size per read. Append requests keep their size. Both seeds pass on fc1ca81b with this change alone, and so do seven more
that stalled on ca894159. Those seven were not traced, and any change of timing alters a seed's course.

**A second cause** then failed seed 34000326, one of 500, and there the first guess was close. Two learners stayed up to 150 entries behind and got a
snapshot again and again. They had the same window as the voter whose flushes paced the shard, so they could match its speed but not exceed it. A follower that
flushes requests while committed entries are still unsent now has twice the window. The seed also passes if that starts only 30 s into a
leadership, which leaves its course unchanged until the stall.

**A third cause** failed seed 22018129 on commit 087b38b4, one of 20,000. A snapshot's changes had a single window of 1,024 bytes and a round trip of 10 ms, so they
only matched the shard's 144 KB/s, and the log was released just as the transfer ended. Doubling that window in mid-run let the snapshots finish, but the learner then moved
one to three entries per flush and fell behind again. Both now share `RaftSettings.getCatchUpWindowBytes`, which is at least 1 MiB. The default, 16 MiB, is unchanged for
entries and doubled for changes. A follower whose disk is slower than the shard's writes still stays behind.

**Rejected, not built.** Always reading a whole window: after a restart, every replica would read 12 MiB at once instead of 1 MiB.

**Tests.** `LogReadTest`, whose follower stays 626 entries behind with one window, and `CatchUpScenarioTest.snapshotCompletesAlthoughTheLogGrowsByMoreThanABatchPerStep`, which aborts 8 transfers without the fix.
