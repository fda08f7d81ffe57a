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

Loops are pinned only if the process may use exactly as many cores as it has loops. With more, other brokers on the host would choose the same ones. All pools start their threads at once, because a thread
inherits the core of the loop that starts it.
