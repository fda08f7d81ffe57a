# Loops that wait for a core

## Problem

Near the peak of `freight.json`, a broker's four loops ran 60% of the time and waited for a core 20 to 29%, while 10 to 20% of the cores was idle. A checkpoint, its flush and a compaction each keep one thread
busy for 0.2 to 2 s. The kernel gives such a thread half of one loop's core. Every message passes several loops, so the cluster runs at the pace of that loop.

## Options

`SCHED_IDLE` [starves checkpoints under overload](steady-rate.md#windows-and-background-priority), and an unprivileged process cannot raise a priority again. That leaves a fixed nice level and pinning.

A script switched both from outside, between steps of 8 s in one run: 170,000 commits/s on tmpfs, on a loaded machine. Each figure is one step. Steps in which other work took the brokers' cores are left out.

| Option | A loop waits for a core | p50 / p99, ms |
|---|---|---|
| Neither | 13% | 35 / 112 |
| Background threads at nice 5 | 13% | 39 / 146 |
| **Also each loop pinned to a core** | 4% | 24 / 55 |

In a second run, other work starved the load generator, so only the waits for a core count. They were 11 to 17% with neither, 8 to 13% pinned at nice 5, and 6 to 9% pinned at nice 12.
Nice 12 leaves a checkpoint 6% of a busy core, and was not risked without an overload on an idle machine. **The latency gain rests on the one step above.** On 24 machines whose cores also ran a network tunnel,
pinning alone cut the waits by 29%, cost 7 to 10% more CPU time, and did not change the latency.

Commit 57f63732 has the code. Loops were pinned only if the process may use exactly as many cores as it has loops. With more, other brokers on the host would choose the same ones. All pools start their threads at once, because a thread
inherits the core of the loop that starts it.

## Reverted

Pinning and the nice level were merged together with trap limits of 0 (4e2d7422) and 2 GiB of spare segments (d3c24044), without a run of that build on an idle machine. **It collapsed.** Each build below alternated three times with ef950c09
on an idle machine, with `freight.json` on disk. Cells show thousand commits/s reached.

| Machine, step | Build | 160,000 offered | 220,000 | 290,000 |
|---|---|---|---|---|
| A, 30 s | With the four changes | 94, 157, 160 | 81, 96, 104 | 70, 93, 102 |
| A, 30 s | ef950c09 | 163, 160, 160 | 161, 220, 217 | 126, 253, 248 |
| B, 12 s | All four reverted (13d20110) | 160, 159, 159 | 220, 219, 220 | 172, 174, 248 |
| B, 12 s | ef950c09 | 160, 159, 159 | 219, 219, 225 | 251, 229, 199 |

The host withheld 766 CPU seconds from A's first run of ef950c09. Each collapsed step on A had 86 to 127 flushes of at least 100 ms, and wrote 9 to 9.7 KB per commit instead of 7.
We suspect that slower checkpoints let the log grow into blocks that this disk writes slowly. **The four were not separated, and the second machine had shorter steps,** so it is not shown that the reverted build holds 220,000 for 30 s.
