# What the scale scenarios found

`docs/performance.md` has the latest figures. A full pass takes about an hour on an idle machine, and none was available, so most
figures are single runs on different commits. No run found a wrong effect. They found these faults of liveness and speed.

| Scenario | Symptom | Cause | Change | Afterwards |
|---|---|---|---|---|
| `full-disk` | After a restart, 10 of 17 shards stayed under-replicated and the brokers did not become ready. | A lagging broker dropped its rows to receive snapshots, but their blob space was not freed. | Collect blob garbage when the disk is nearly full. | Ready after 8 to 17 s on a saturated machine. |
| `full-disk` | Two brokers halted with `ENOSPC` 35 s into the drain. | Outputs take space at once; their inputs return it only after compaction. | See below. | No halt; sends resume after 326 s. |
| `hot-key` | Other keys had p99 1.5 to 3.7 s in seven runs. The timeline showed one gap, 2 s after the load began. | The new half of a split waited for a checkpoint of the parent's whole write buffer. | Checkpoint before proposing a split. | p99 37 ms. |
| `failover-storm` | Grants fell from 26,000/s to about 10,000/s, and the broker reached only 382,000 leases. | A queue could have only one run waiting for the disk (`delivery.md`). | One line in the dispatcher. | 527,000 leases. |
| `overload` | Commits fell to 57% of the peak. | Sends were refused by backlog (`send-throttling.md`). | Throttle sends by commit latency. | 97% in one run, 82% in another. |
| `deep-backlog-small` | The last 4 million messages and a quarter of the live traffic almost stopped for two minutes. | Filters no longer fitted the block cache (`checkpoint-store.md`). | Partition them. | No 5 s of the drain below 98,000 commits/s. |
| `deep-backlog` | Live p99 was 250 ms during the load and 190 ms during the drain. | Both saturated the brokers (`bulk-load.md`). | Throttle both. | 55 and 82 ms. |
| `dedup-state` | A steady producer waited up to 164 ms while 2 million sessions expired. | Each page of the trimmer's scan copied buffered rows into a tree on the event loop. | Merge sorted lists. | At most 45 ms, in a run with a shorter retention time. |

## Draining a full disk

| Attempt, one run each | Result |
|---|---|
| Grants at full speed; 1 GiB reserved | `ENOSPC` in a checkpoint flush and in a compaction. |
| Pace grants below half of the reserve; a collection copies a third of the free space instead of half | `ENOSPC` on one broker, which had not yet collected anything. |
| Pace below three quarters; collect once garbage is a quarter of the free space instead of half | Drains. About 1,500 commits/s for four minutes, then up to 31,000. |
| Pace in proportion to the free space above half of the reserve, on the voter with the least | Sends resume after 122 s instead of 326 s, at 3,600 to 11,000 commits/s. Both runs shared their cores. |
| The same, with one volume of 8 GiB that never fills | 112 s; neither small volume ran out. |

Pausing grants entirely was rejected by reasoning: only commits create garbage, so a disk filled by something else would never drain.
RocksDB collects blob files by age, not by their share of garbage, so about 0.5 GB of garbage remains throughout the drain.

## Faults of the measurement

- **The generator's pauses looked like broker latency.** With 500,000 held messages, G1 paused the generator for up to 1.8 s, and in
  five of six runs of `expiry-storm` its longest pause (0.4 to 1.1 s) came with a p99 of 0.13 to 1.1 s. Scenarios now run it with ZGC.
- **Two samples of memory showed growth that ten did not.** `dedup-state` failed twice, with 144 and 153 MiB live after 3 million sessions
  and 229 and 253 MiB after 10 million. A sample after every million gave 117, 170, 363, 123, 148, 238, 126, 102, 118 and 172 MiB, with
  10 to 64 MiB of write buffers. One broker's histograms at 3 and 10 million each held 48,000 sessions, in 98 and 112 MiB. The high
  samples presumably include what trimming allocates between the collection and the reading of the metric. The scenario now compares
  the lowest of the first three samples with the lowest of the last three, against the same limit. The full scenario then missed it
  again, with 139, 160, 505, 190, 385, 323, 202, 214, 310 and 468 MiB, and histograms confirmed that the probe counted garbage (`memory-measurement.md`).
- **Sessions did not vanish.** Closing a client, even with no timeout, deleted its anonymous sessions, so nothing was left to trim.
  They now run in a process that is killed.
- **A restarted broker is cold.** Live traffic had p99 2.6 to 3.2 s when the drain began directly after the restart. The scenario now runs
  other traffic for 15 s first, which leaves the backlog's pages cold. That latency is real after a restart, but it is not the backlog's.
- **Wrong guess:** the 382,000 leases were first attributed to a memory budget per event loop. The budgets are shared.

## Open

- `large-state` reaches 66% (`checkpoint-store.md`).
- `overload` misses both its throughput and its latency (`send-throttling.md`).
- `expiry-storm` misses its latency, and `failover-storm-pause` and `failover-storm` their stalls in one of three runs each (`lease-storms.md`).
- The brokers' count of trimmed sessions exceeded the sessions used by 4,164 in 11 million, presumably through retried opens. It could
  therefore hide as many untrimmed ones.
