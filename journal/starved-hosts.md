# A broker whose host withholds its cores

## Problem

On 24 machines, the longest stall, 11.4 s, came from no injected fault: a hypervisor took three of one broker's four cores for 20 s. No pause was long enough for the broker's own
handover. The controller reacted after 6 s, and its transfer then held a shard's writes for 4.8 s while the starved leader read its log for the deferred voter.

## Which signal

The samples of that run, of 4 s each:

| Signal | That broker before | Starved | Verdict |
|---|---|---|---|
| CPU time of its threads, of four cores | 29 to 31% | 26 to 32% | Useless: the guest counts stolen time as running. This was the first design. |
| Its loops' wait for a core | 43 to 48% | 32 to 50% | Useless for the same reason. |
| Loop delay alone | | | Rejected: it cannot tell a broker's own load, which would overload the next leader. See [placement by capacity](placement-by-capacity.md). |
| Stolen time in `/proc/stat` | 30 to 36% | 69 to 75% | Chosen. Of about 2,200 samples of all brokers, 18 were above 60%. |

Other processes' time on the broker's cores counts like stolen time. A broker is **starved** once 65% of its cores were withheld over 3 s, at most 15% were idle, and its loops were 10 ms late on average.
The last condition excludes a batch job of low priority. A CPU quota and pauses of a few milliseconds are not detected.

## The handover

The leader steps down, sends one notice and does not campaign for 2 s. Its followers elect a successor and bring each other up to date, so nothing more waits for the starved loop.

- It does so only if both followers are current, and neither reports that 40% of its own cores are withheld. Brokers that share a busy machine therefore keep their leaderships.
- A healthy leader refuses a transfer to a follower that reports starvation, since the controller would otherwise return the load at once.

## A first threshold that did harm

The first version resigned at 60% over 0.8 s, to meet the target of 750 ms. On 48 machines it fired 86 times in 12 minutes. Only three of those brokers still lost 60% in the next 5 s,
and the controller sent leaderships back to 62 within 30 s. The longest stalls were 2.1 to 6.1 s, against 1.8 to 2.5 s for an older build, although other changes and the hosts differed too.
In the same run, 4 of 13,728 samples reach the present threshold, as did the case above. **The present threshold has not run on separate machines.**

## A starved successor

On 48 machines, a cut-off leader stalled a shard for 8.4 s. Its synchronous follower had lost two thirds of its cores, and only that one had the whole log. It cannot have resigned, since a follower was silent.
The logs do not show how its time was spent. A leader now defers a follower that reports a shortage, so that the other one succeeds it. That has only a scripted test.

## Measurements

These are of the first threshold. Three brokers with four cores each at 100,000 commits/s, two faults per row. Six busy loops start on each core of one broker. Other work loaded the rest of the machine.

| | Longest stall, ms | p99, s | Commits in each of the second fault's first four seconds, thousands |
|---|---|---|---|
| Without the handover | 360, 744 | 4.1, 4.2 | 71, 51, 36, 47 |
| With it | 641, 819 | 3.6, 3.1 | 55, 87, 88, 111 |

The broker noticed after 0.7 s, and its shards served elsewhere 0.1 to 0.2 s later. **The throughput returns, but the longest stall did not improve:** without the handover every queue still commits now and then,
and with it two survivors must carry the whole load and its backlog. Stolen time itself has been tested only with recorded values, in `CpuSupplyMonitorTest`.
