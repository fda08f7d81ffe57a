# Prepaying commits with many outputs

## Problem

In `tiller scenario backlog-outputs`, 25,000 waiting messages commit 200 outputs each. A queue [stalled for 3 s](commit-window.md#fast-handlers-with-large-commits), against a target of 1 s. There are two causes.

1. **Flow control.** A grant cost 2 KiB and its commit 400 KiB, so a flow admitted dozens of grants at once. Their commits waited up to 2 s at the broker, and filled the window that a worker shares among its queues.
   Behind an old tail, the deliveries also shared one rate, whose minimum is a commit in 1.6 s.
2. **Splits.** About 3 s after the start, the controller splits five shards of the second stage at once. Every commit has outputs for all of them.

## Options

Each row is one run on 18 cores of a shared machine, and verified all effects. `--set control.planner.min-split-operations-per-s=100000000` removes the second cause.

| Build | Longest stall, s | Commits/s, thousands | The same without splits |
|---|---|---|---|
| Before | 2.9 | 227 | 2.6 s, 170, and 3 expired leases |
| The outputs' pressure counts as 0.8 at most, and the rate is not shared | 2.3 | 195 | |
| Grants prepay their commits | 2.5 | 260 | |
| **Both** | 2.5, 2.5 | 254, 223 | **1.2 s**, 214 |
| Both, and [larger batches of reads](prepaid-commits-read-batches.patch) | 2.5, 2.8, 3.3 | 254, 245, 191 | |
| Both, as merged, at a load average near 100 | 3.4 | 141 | 7.4 s, 106, and 658 expired leases |

Both were merged, for their gain without splits. In the last row, the workers held 33,000 leases instead of 14,000, and their commits waited in the window for up to 9 s. Probably the starved handlers
looked slow, so the slow start raised their capacity. Earlier builds stalled for 10 s on a loaded machine too. Under the same load, `many-outputs` had no error, and missed with a quiet p99 of 336 ms.

One pair on an otherwise idle machine, fe372fd2 and then 90eb82f9, stalled for 3.5 and 3.0 s, with 170 and 0 expired leases, at 150,000 and 215,000 commits/s. The host withheld 175 and 69 CPU seconds, which may explain the difference.

A loop has at most 256 point reads in flight, and collects them once per iteration. Larger batches shortened the longest read from 230-640 ms to 110-130 ms, but not the stall, so they were not merged.

## What stands in the way

**The target is missed.** Transfers to a new part wait 0.7-1.2 s: up to 0.6 s for its start, which follows a checkpoint, and the rest for reads of keys that its leader does not know yet. For about 2 s, the rate is between a sixth
and two thirds of its mean, and a worker with many queues then needs another second to reach each.

The disk writes under 500 MB/s, a third of [its limit](size-of-the-log.md). The brokers use 10 of 12 cores during the splits, and a profile shows 31% of that in the JIT compiler, since splits and tails run for the first time.
Splitting one shard at a time, and passing the parent's keys to its parts, are untried.

## In the simulator

`CapacityLimitScenarioTest` sends a burst of such messages to the simulated fleet, and is expected to fail. Its stalls are in the workers' commit windows, which are first in, first out, and they remain without splits (5.8 s against 5.3 s).
The cost scale does not reduce a worker's 32 initial slots, so it overstates that cause. We tried to let the [queues take turns in the window](prepaid-commits-queue-turns.patch):

| Messages; queues; cost scale | Longest stall, s | With turns |
|---|---|---|
| 60; 5; 20 | 3.9 | 2.4 |
| 150; 10; 10 | 5.3 | 4.0 |
| 400; 20; 5 | 6.5 | 6.5 |

It was not merged, and not run on real brokers. It misses the target, and a busy queue's commits could wait many times longer than now, towards their `max_hold`.
