# Bounding commits in flight

## Problem

With 49 outputs per commit, one run in three fell from 140,000 to 9,000 commits/s and wrote ten times the usual bytes. Offering more
than the peak reproduced a collapse every time.

Sends had a window in bytes, but commits were bounded only in number: by credit, and by 4,096 pending commits per worker. A backlog of
2.5 KB messages therefore let 16 workers submit gigabytes of 122 KB commits at once. By reasoning, staging then exceeded its 500 ms, so each
body was written when staged, again in the outbox and again at its destination, which lengthened the queue further. Nothing kept such a burst
from filling a broker's heap either.

## Options

| Option | Outcome |
|---|---|
| Queue large commits with the sends on the broker | Not built. Each refusal would resend the commit, so the client needs a window anyway. |
| Pace grants by each queue's measured ratio of output to input | Not built. A new leader has no estimate when the largest burst arrives. |
| Stop reading from the connection | Not built. It would also stop pings, and the client would reconnect and resend. |
| A window in each worker, and a byte budget in the broker | Kept |

Commits of up to 16 KiB bypass the window, so the main job hardly uses it.

`variants/fan-out.json` on three brokers of 4 cores, with 200,000 commits/s offered for 10 s. Cells are thousands of commits/s over the last
20 s of a 45 s run, which all had a backlog. `1efc645` and the final window alternated; the commits between them also include unrelated fixes.

| Without the window | With it |
|---|---|
| 62, 61, 30 | 117, 114, 107 |

The same pair on `freight.json` at 100,000 commits/s had p99 66, 191 and 958 ms without the window, and 68, 78 and 215 ms with it. Latency
followed the CPU time that the host withheld (2, 8 and 50 s; 1, 4 and 13 s), so we claim no difference.

## What failed

- **A window of 1 MiB with a target delay of 80 ms was too tight.** With 120,000 commits/s offered it reached 98,000 and 116,000, where the
  old code reached 123,000 before collapsing at the next step. 4 MiB and 200 ms reached 119,000, and 126,000 of 140,000. These are
  single runs. We kept 200 ms and a floor of 2 MiB, since the floors of many workers add up.
- **Releasing one handler slot per result kept every slot's outputs waiting in the client**, with 16,500 leases open. Slots now stay
  occupied while any commit waits, which left 4,600 to 9,600.
- **Review found two ways in which a failed shard starved healthy keys.** Slots returned only when a run ended, not when its commit left
  the window unanswered. And later parts of a run waited for earlier outputs without a timeout, while holding the broker's budget.
  A reply that waits for another shard releases its request for the same reason.

## Slow start

The window bounds the commits in flight, but a new worker leased its whole concurrency before it knew their size. It also got all its slots back whenever
no commit was pending or one timed out. A worker now starts with 32 slots (`SlowStart`), and after large commits they return three at a time.

`tiller scenario backlog-outputs` on an idle machine, one run each. The hosts differed, and the second withheld much CPU time.

| | Longest stall | Expired leases | Peak leases | Commits/s |
|---|---|---|---|---|
| Before | 9.0 s | 525 | 20,559 | 299,000 |
| After | 2.8 s | 0 | 11,661 | 229,000 |

The target of 1 s is missed, and it is not known how much of the lower rate is due to the host. Runs on a shared machine still stalled for 10 s or more.

- The first version raised the capacity 5 ms after each grant. Cold handlers took longer than that, so it was raised before any commit was seen.
- One slot per slow handler made the growth linear, because such a handler frees none.

### Fast handlers with large commits

The capacity still grew whenever the window had room. That credit waited at the brokers, whose next burst of grants left commits in the window for up to 4.3 s. Handlers of under 100 ms
now get no more slots than fill the window twice. One run each of `backlog-outputs`, on 18 cores of a shared machine:

| | Longest stall | Longest wait in the window | Expired leases | Commits/s |
|---|---|---|---|---|
| Before | 3.3 s | 4.3 s | 3 | 202,000 |
| After | 3.0 s | 2.4 s | 0 | 187,000 |

**The target of 1 s is still missed.** In both runs the longest stall followed a split of the destination, 3 s after the start, whose new leader read the keys of the waiting transfers.
Other stalls last 1.2 to 2.2 s. The first stage commits only about 1,000 times a second for 100 queues, and a peak of the outputs' pressure limits each queue to one commit in 0.8 s.
