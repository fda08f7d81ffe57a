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

## Open observations

The runs shared their cores with builds and simulator sweeps, at load averages of 60 to 160, so a broker took 10-25 s to
start and the cluster was often overloaded. Their latencies describe that machine. Two results were not explained:

- Seeds 12 and 15 had stalls of 87 s and 82 s. Their histories were deleted when they passed. In seed 13, whose history we
  kept, every gap of over 12 s in a queue's commits began in an episode that stopped a majority, or within 3 s of its end.
- Under sustained overload with 2 s leases, seed 15 had 2.5 million commits rejected, beside 13.7 million accepted.
