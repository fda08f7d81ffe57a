# Faults on real processes

## Injecting faults without root

`kill -9` keeps the page cache, so it cannot show a missing sync. The options, by reasoning:

| Option | Problem |
|---|---|
| Device mapper, `iptables` | Need root |
| A launcher that decorates the Java file system interface | RocksDB's writes bypass it |
| A TCP proxy for each pair of brokers | Copies all traffic, and the number of proxies is quadratic |
| **A preloaded C library** | Needs `cc`; does not revert directory operations; partitions discard bytes instead of delaying them |

The library keeps an undo log of each file's unsynced writes and deletes it at the next sync. To see that this has an
effect, we ran `power-loss` against a build whose WAL never synced. The first power loss of two brokers failed the run: the
cluster did not recover. Runs on separate machines cover real packet loss.

## Finding out which unanswered commits took effect

A killed worker leaves commits with no answer, and a checker that accepts both outcomes for each of them misses duplicates.
Each state therefore names the commit that wrote it, and each attempt gives its outputs new IDs. The chain from a key's final
state then decides every keyed commit, with no search.

All clients run on one machine and use its monotonic clock. Clients on several machines would need a tolerance for clock
skew, which hides short reorderings.

## What the runs found

- A broker halted if a peer's frame arrived between the start of the replica host and the start of one of its event loops.
  Two of the first three runs hit it, once at `cluster init` and once after a `wipe`.
- No history has violated a guarantee.

## Mistakes in the test itself

- Bit flips in one WAL file went undetected in most early runs, presumably because they hit spare segments. A quarter of the
  `corrupt` faults now damage every large file.
- With 2 s of WAL retention everywhere, restarted brokers caught up by snapshot. Every second broker now retains 30 s.
- With only a byte limit on unresolved sends, the queue after an outage was longer than the send timeout, and about 30% of
  the sends ended as unknown. The limit is now 8,192 sends per process; the next run, with five brokers and a lower offered
  rate, had under 7%.

## Runs on earlier commits

Neither of these runs with `--faults all` on commit f2480ec had a violation. Each had every kind of fault, and about half of the
faults hit clients. The brokers and clients of a run shared one saturated 8-core virtual machine. The saved rate and the latency
include the outages.

| Seed | Workload | Brokers | Data on | Seconds | Offered sends/s | Saved sends/s | Commits | Faults | Longest stall | p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| 41 | `chaos-small` | 3 | tmpfs | 930 | 14,000 | 12,530 | 23,742,907 | 256 | 19 s | 51 s |
| 42 | `freight` | 5 | disk | 510 | 12,000 | 9,940 | 10,694,875 | 116 | 21 s | 26 s |

These runs with `--faults all` total 98.5 minutes, 1,188 faults, 56 million saved sends and 123 million commits. None had a
violation. They ran on successive development commits, on 8 to 10 heavily shared cores each with the data on tmpfs. The saved rate
averages over the outages, and exceeded 10,000 sends/s in runs that total 32 minutes. The next section discusses their stalls of up to 106 s.

| Seed | Workload | Brokers | Seconds | Offered sends/s | Saved sends/s | Faults |
|---|---|---|---|---|---|---|
| 5 | `freight` | 3 | 300 | 10,000 | 4,685 | 60 |
| 10 | `freight` | 3 | 480 | 12,000 | 6,455 | 109 |
| 12 | `chaos-small` | 3 | 480 | 20,000 | 7,505 | 84 |
| 13 | `chaos-small` | 3 | 480 | 20,000 | 9,137 | 100 |
| 14 | `chaos-small` | 5 | 540 | 16,000 | 11,374 | 117 |
| 15 | `chaos` | 4 | 540 | 11,000 | 8,583 | 91 |
| 16 | `chaos-small` | 3 | 480 | 16,000 | 15,107 | 134 |
| 17 | `freight` | 5 | 330 | 14,000 | 11,849 | 60 |
| 21 | `chaos-small` | 3 | 570 | 14,000 | 8,028 | 111 |
| 22 | `chaos-small` | 3 | 570 | 14,000 | 9,077 | 109 |
| 23 | `chaos-small` | 3 | 570 | 14,000 | 8,857 | 111 |
| 24 | `chaos-small` | 3 | 570 | 14,000 | 10,161 | 102 |

One recording, on an earlier commit, had five brokers on separate 4-core virtual machines and ran `freight` at 10,000 sends/s
for 400 s. It had 8 power losses (2 of all brokers), 12 network cuts and 4 pauses. Its 4.0 million sends and 8.3 million
commits had no violation. Those power losses dropped the page cache but kept `O_DIRECT` writes, so they tested the checkpoint
store's syncs and not the WAL's.

Two runs shortly before 8765867 also passed, at load averages of 40 to 60: seed 12 for 180 s (15,085 saved sends/s, longest stall
17 s), and seed 15 for 330 s with `queue.staging.min-bytes-per-s=0` (8,656 saved sends/s, 23 s).

None of the following runs with `--faults all` had a violation. Each offered 14,000 sends/s, and the saved rate averages over the outages.
About half of the faults hit clients. Brokers and clients shared 10 saturated cores, with the data on tmpfs. The broker code of the
two commits differs only in the timeout of a congested replication link.

| Commit | Seed | Workload | Brokers | Seconds | Saved sends/s | Faults | Longest stall | Faults at its start |
|---|---|---|---|---|---|---|---|---|
| 8765867 | 31 | `chaos-small` | 3 | 360 | 12,679 | 110 | 13 s | A power loss and a failed sync, then a rollback of the third broker |
| 8765867 | 32 | `freight` | 5 | 240 | 10,065 | 49 | 45 s | Four brokers killed, and a full disk |
| 8765867 | 33 | `chaos-small` | 5 | 360 | 12,297 | 92 | 20 s | One broker wiped and another killed |
| 10f01f1 | 34 | `chaos-small` | 3 | 240 | 11,732 | 56 | 20 s | Failed syncs on all brokers, and one wiped |
| 10f01f1 | 35 | `chaos-small` | 5 | 210 | 12,600 | 59 | 15 s | One broker wiped and another killed |

Each of these stalls began when two or more brokers stopped, and ended within 3 s of all replicas being verified. A shard with two
restarted replicas [needs all three](../docs/internals/restart-rule.md), so it also waits for any snapshot that one of them
requires. The 45 s stall ended with such a snapshot. Later commits retain the log of a waiting shard, which avoids it.

## The long stalls

The runs in the first table shared their cores with builds and simulator sweeps, at load averages of 60 to 160, so a broker took 10-25 s to
start and the cluster was often overloaded. Their latencies describe that machine. Two results were not explained:

- Seeds 12 and 15 had stalls of 87 s and 82 s. Their histories were deleted when they passed. In seed 13, whose history we
  kept, every gap of over 12 s in a queue's commits began in an episode that stopped a majority, or within 3 s of its end.
- Under sustained overload with 2 s leases, seed 15 had 2.5 million commits rejected, beside 13.7 million accepted.

For seeds 31 to 33 we kept the histories and broker logs, and compared each queue's gaps between commits with
the fault log.

- No gap extended more than 4.7 s into an interval between episodes. Client faults continue in those intervals.
- Seed 32 killed three brokers at 196.1 s and a fourth at 197.5 s. All listened again by 206 s, and commits resumed. Sends to shard
  13 were still refused for lack of a leader at 229 s. A snapshot of it was installed at 239.0 s on a broker that had been
  killed first, the cluster was verified at 239.6 s, and the last three queues committed between 239.9 and 242.5 s.

We repeated seed 32 on 10 saturated cores, logging each shard's state and the phases of each transfer. The longest stall was 24 s, not
45 s, but it had the same form: one shard served only 10.5 s after the last broker listened, when its snapshot ended. There were four causes.

1. **The snapshot was unnecessary.** A killed replica lacks a few entries. The others released them after `walRetentionMs`, or at their
   first checkpoint after a restart, while the shard was waiting for that very replica. An unavailable shard now retains its log.
2. **One chunk was in flight.** Each crosses several threads, so transfers ran at about 2 to 8 MiB/s under a limit of 128. One of 39 MiB
   took 11.0 s: 7.1 s waiting for acknowledgements, 2.9 s for reads and 0.2 s for the rate limit. An unavailable shard now has eight in flight.
   By reasoning we kept one for repairs and moves, which should yield to clients.
3. **An election restarted the transfer.** A leader that needs all three voters steps down when any is silent for a second. The shard above
   lost 3.7 s of transfer to a change of term. A transfer now continues under the next leader.
4. **Transfers waited for one of the receiver's four permits**, whether or not their shard was available: 268 offers were refused for that
   reason in the first 170 s. Unavailable shards now have four more.

Three alternating runs each of 1efc645 and 7f7a797, which also has six unrelated commits; all passed. Times are in seconds.

| Episode | First fault until the last broker listens | Then until every shard serves: before | After | Snapshots: before | After |
|---|---|---|---|---|---|
| Power loss of all five | 12.5 to 16.3 | 1.1, 2.4, 1.3 | 1.0, 1.4, 0.7 | 1, 5, 6 | 0, 0, 0 |
| Failed syncs on three | 7.2 to 10.2 | 10.5, 4.6, 3.7 | 0.0, 0.1, 0.5 | 3, 5, 2 | 0, 1 (a move), 0 |
| Four killed, a full disk (the 45 s stall) | 7.8 to 9.6 | 3.6, 3.9, 4.3 | 2.4, 0.1, 1.3 | 4, 1, 14 | 0, 0, 0 |
| One disk corrupt, all five killed | 9.6 to 12.0 | 4.4, 5.3, 3.3 | 5.6, 4.2, 4.8 | 15, 14, 13 | 13, 11, 12 |

- Most of each outage is the second column: the injected downtime, and JVMs that start together on saturated cores. A run's longest stall
  therefore hardly changed: 24.0, 19.3 and 19.7 s before, and 20.9, 20.1 and 19.4 s after.
- The gain is that of the first change. The others have tests, but showed no gain in the last episode, the only one that still needs
  snapshots. In the run that we examined, its shards held at most 5 MiB, and the emptied broker got its ID only 5.5 s after it listened.
  By reasoning, it waited for the timeout of a request to the controller, whose shard needed that broker.
- At the measured rate, 34 s corresponds to a shard of about 120 MiB, or to a smaller one with restarts. The logs of that run do not show
  its size. The same causes could explain the stalls of 82 to 106 s, but without their logs that is a guess.

## Long stalls and rejected commits, measured again

Single runs of `chaos.json` with seed 15 and 2 s leases, on a machine that other tests kept at load averages of about 20 to 110. All passed.

| Faults | Brokers | Cores | Seconds | Offered sends/s | Saved | Commits | Rejected | Longest stall |
|---|---|---|---|---|---|---|---|---|
| None | 3 | 4 | 70 | 11,000 | 5,933 | 2,377,493 | 5,095 | 11 s |
| All | 4 | Not pinned | 180 | 3,000 | 2,609 | 1,483,026 | 0 | 16 s |
| All | 4 | 4 | 150 | 11,000 | 3,430 | 1,631,163 | 7,779 | 37 s |

- Overload rejected at most 0.5% of the commits.
- In the last run, every stall above 20 s began when all four brokers were killed. The same episodes took 12 to 14 s in the second, so they follow the CPU that restarts get.
- A separate history checker ran five brokers for 480 s. While a majority ran, no queue stopped committing for more than 3.9 s, but single messages waited up to 92 s.
  One queue had a backlog of that age and kept delivering. The message that waited 92 s first reached a handler in its fourth attempt. We infer that its leases of 1 s expired
  in an overloaded client, and each expiry put its key behind the backlog.

None of these stalls outlasted its fault or overload, so nothing was changed. `fleet.md` has the stall with 242,000 leases and the second election terms, and `client-memory.md` the flood.

Three later runs, again on saturated cores, also passed:

| Workload, seed | Faults | Cores | Lease | Seconds | Offered sends/s | Commits | Rejected | Longest stall |
|---|---|---|---|---|---|---|---|---|
| `chaos`, 15 | None | 4 | 2 s | 100 | 11,000 | 3,436,359 | 1,437 | 8.8 s |
| `chaos`, 15 | None | 4 | 0.2 s | 60 | 11,000 | 1,983,804 | 889,727 | 9.5 s |
| `chaos-small`, 12 | All | 6 | 2 s | 180 | 20,000 | 5,627,696 | 5,436 | 19 s |

- Mass rejections appear once scheduling delays exceed the lease. In the second run the loops lagged by up to 1.1 s, and the commit rate was an eighth of the first run's.
  The backlog still drained, about 75 s after the load ended. We infer that load averages of 60 to 160 did the same to leases of 2 s.
- The 87 s of seed 12 did not recur. Every stall above 10 s began in an episode that stopped or separated all three brokers.
- The first attempt at that seed never recovered, because of [a mistake in a fault](bugs/chaos-damages-one-shard-twice.md).

## The audit's own mistake

When the audit began to verify headers, it reported 403 corrupt deliveries. All were dead letters, which have three more
headers, as documented. It now verifies the header that it sent and ignores others.
