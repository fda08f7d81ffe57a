# Failover time

A silent broker stalled its shards for about 2 s, and a killed one for about 0.3 s.

Unless stated, each figure is the longest stall in ms, as median and range over seeds 1 to 5, at about 60% of saturation. All runs verified every effect.

```sh
./tiller simulate-fleet --brokers 6 --cost-scale 20 --speed-ratio 1.3 --min-round-trip-ms 1 --max-round-trip-ms 3 \
  --queues 100 --rate 900 --warmup 3 --duration 4 --fault-at 0.5 --fault KILL --seed 1
```

## Where the time goes

Milliseconds since the fault, on ef950c09.

| Step | Kill | Pause or partition |
|---|---|---|
| Pre-vote | 1 | 900 to 1,513 |
| Leader elected; serving | 20; 49 | 1,180; 1,200 |
| A client closes its connection | 1 | 1,300 |
| First send; first commit | 130; 213 | 1,650; 1,690 |

A real SIGKILL is also silent at first, for 55 to 404 ms in six runs on a loaded host, because the kernel frees the memory before it closes the sockets.
A test process with 2 GiB took 330 to 370 ms with small pages, and 11 to 14 ms with huge pages.

## Three fixes

| Fix | Defect | Test |
|---|---|---|
| Idle link | The last frame before an idle period stayed unconfirmed, so the sender closed the link at its next frame, usually a pre-vote. That cost a second term, 1.2 to 1.4 s. | `ReplicationLinksTest` |
| Follower reset | The tick after a follower's reset deferred the healthy follower, so commits waited for 100 ms. | `DeferredAppendsTest` |
| Early pre-vote | A pre-vote that arrived just before the voter's own reset was refused, and repeated only after a tick. | `ElectionTest` |

| On 88845c92 | `KILL` | `STOP` |
|---|---|---|
| Unchanged | 262 (226 to 1,395) | 168 (165 to 320) |
| Idle link alone | 244 (171 to 357) | 175 (154 to 207) |
| Follower reset alone | 237 (166 to 1,561) | 148 (107 to 325) |
| Early pre-vote alone | 272 (226 to 1,395) | 168 (165 to 320) |
| All three, on 83016dc8 with [larger WAL reads](bugs/log-reads-slower-than-writes.md) | 278 (164 to 310) | 114 (86 to 213) |

The median of a kill did not improve. Its outlier is a survivor that took over every leadership and saturated, so its absence with the first fix may be chance.
The early pre-vote left nine of ten stalls unchanged and lengthened one: only its scripted test shows a gain, of up to one tick.
The follower reset was measured alone in a first form, which marked the voter as slow for 2 s. That could defer a reconnected voter in favour of a slow one, so the mark now ends
when the voter flushes a new entry. No message changed. A link to a broker of release 0.3 keeps the first defect.

## Detection and notification

Suspicion only starts a pre-vote or a retry, so safety depends on no clock.

| Option | Result |
|---|---|
| Shorter timers: tick 25 ms, 8 election ticks, ping 80 ms, silence 240 ms | A pause stalls 686 (581 to 839). Entries are held for a number of ticks, so at saturation the omitted bytes fell from 80 to 5 MB and CPU rose by 20%. Pauses of 180 ms caused a false election. |
| Heartbeats every 25 ms on a separate connection; after 60 ms of silence, each caller asks the followers for a successor | 425 (386 to 482). It needs a new kind of link, and its requests grow with the clients whenever a broker is merely slow. The patch is in 087b38b4. |
| The receiver measures silence on the existing replication links; the new leader announces itself | Chosen. Detection sends nothing, and works with a leader of release 0.3. |

- **Timeout.** A leader sends at every tick, so 2.5 ticks without a byte on any link is a suspicion. A peer's timeout follows the *other* peers' recent silences: on a jittery network or an
  oversubscribed host it rises, but one starved host cannot raise its own.
- **Propagation.** Brokers and clients use one long poll. Pushing through the grid was rejected, because its connections may not exist yet and the failed broker is a forwarder.
  A client watches two replicas of one shard, since those are in different zones. Transfers are not announced, which would cost each idle client packets at every balancing step.
- **Closing the connection** is the only reaction, because every caller already survives that. Failing single requests would leave subscriptions open at the broker.
- **A wrong first version** replaced a lost watch on a timer. During an outage this grew the reconnect delay of an idle client, whose next send then waited for it.
- **Forwarders.** With a grid, three of twelve seeds still stalled for 1.5 s: the first transfer after the notification opened a new connection to the failed forwarder. It is now avoided for 5 s.
- **Successors.** A deferred voter cannot lead, and all shards of a broker deferred the same one, so one survivor got 20 of 20 leaderships in five kills. Shards now alternate.

| Seeds 1 to 8 | Before | Detector and notification | With alternation |
|---|---|---|---|
| `PAUSE` | 2,095 (1,675 to 2,306) | 644 (521 to 926) | 565 (448 to 635) |
| `PARTITION` | 1,948 (1,729 to 2,413) | | 574 (419 to 790) |
| `KILL` | 202 (140 to 1,051) | 149 (131 to 374) | 146 (106 to 199) |
| `STOP` | 148 (84 to 182) | | 100 (78 to 260) |

### The apparent regression at saturation

In five seeds, the separate heartbeats had raised the median p99 at saturation from 1.2 to 3.2 s. The chosen design seemed to do the same, although it adds no traffic and held no election.
The simulator assigns each connection to a random loop, so any change in the order of random draws gives a seed another layout, and a saturated run follows its busiest loop.
An irrelevant setting moves the unchanged code almost as much. At `--rate 1800`, over 24 seeds:

| Build | Commits/s | Median p99, s |
|---|---|---|
| Unchanged | 3,549 | 1.1 |
| Unchanged, `control.heartbeat-interval-ms` 480; 520 | 3,492; 3,475 | 1.7; 2.0 |
| Separate heartbeats | 3,472 | 2.1 |
| Chosen design without; with alternation | 3,462; 3,433 | 3.0; 3.0 |

## Gray failures

| Fault | Cause | Change | Result |
|---|---|---|---|
| A leader sends but receives nothing | It stepped down after 1 s, and its followers then waited for their own timeout. | Its pre-vote tells them. | p99 of 1,000 Raft seeds: 2.4 s before, under 1.3 s now |
| Pauses of 180 ms in every 270 | No silence reaches the timeout, and the controller reacts after 5 s or never. | A broker that lost 400 ms of a second transfers its leaderships. | Four seeds at `--rate 600`: 970 to 1,411 before, 297 to 558 now |
| A forwarder is slow but answers | Only a failure was noticed. | A transfer that takes 100 ms causes a ping. After 200 ms more, its transfers are repeated directly. | `ForwardingScenarioTest` |
| The controller's leader is silent | Agents waited for their own timeout, so the status waited 1.5 s after each election for their heartbeats. | They receive the announcement, and it waits 0.8 s. | `BrokerFaultTest` |

- A pre-vote in the tick of the step-down failed in one seed of ten: that tick's heartbeat could arrive after it. It now waits for one tick.
- With a round trip above one tick, the former leader's repeated pre-vote cancelled its successor's campaign, which cost another timeout. `StallMonitor` found that; such a request now cancels nothing.
- Pauses are measured on the control loop, without the time in which it ran or waited for a core. An overloaded or throttled broker would otherwise pass its load on to the next.
- Only a third of the forwarders can be avoided as slow, because direct connections would add to an overload.

## On real processes

Three brokers with 4 cores each, on an otherwise idle 32-core machine, at 6dce54ee. `tiller scenario failover` found a peak of 196,000 commits/s in the first run, during which the host withheld CPU time.
The other two ran `failover-fixed-rate` at the same 118,000 commits/s. A time limit ended two runs before their last fault. No run reported a violation.

| Fault | Longest stall, ms | Target | One run at 40,000 commits/s on a loaded machine, at 0e0f3e57 |
|---|---|---|---|
| Pause | 645, 763, 902 | 500: missed | 416 |
| Partition | 564, 529, 558 | 500: missed | 397 |
| One-way link | 1,888, 1,430, 1,755 | 1,500: missed twice | 2,286, before its fix |
| Flapping link | 620, 477, 577 | 1,500 | 355 |
| Starvation | 288, 318, 422 | 750 | 478 |
| SIGTERM | 108, 116, 77 | 75: missed | 101 |
| SIGKILL | 328 | 150: missed | 276 |

Two survivors of three run at 90% of their peak, so p99 stayed at 1 to 4 s after most faults. Logging each step at 40,000 commits/s on the loaded machine, which itself adds time, gave:

| Milliseconds since the fault | SIGKILL | Pause |
|---|---|---|
| The leader is lost | 29 to 33 | 272 to 288 |
| Elected | 35 to 51 | 288 to 319 |
| Serving, after the deferred voter has received up to 450 KB per shard | 42 to 112 | 326 to 515 |

The slowest shards shared a loop with the new controller. A first failover loads about 185 classes there, half of them lambdas, which probably explains why the pause, the first fault, stalls longer than the partition.
A class archive (AppCDS) and a cache of recent entries on followers were not tried.

With 500,000 leases, a pause stalled 901, 1,118 and, on the latest of three builds, 1,692 ms on the loaded machine, instead of 2.3 to 2.5 s, and nothing was redelivered. The target is 750. Serving begins after about 500 ms, and the retried
commits then wait for their reads, beside the scans that load every lease.

## A second pass on real processes

Three brokers with four cores each and a log line at each step, at 100,000 commits/s. Other work loaded the rest of the machine, so these figures locate the time and are not timings.

| Milliseconds since the fault | SIGKILL, 3 faults | Pause, 3 faults | 500,000 leases, before | After |
|---|---|---|---|---|
| The leader is lost | 73 to 127 | 269 to 294 | 286 to 306 | 272 to 292 |
| Elected | 76 to 153 | 292 to 370 | 307 to 327 | 294 to 300 |
| Recovered, after the deferred voter has caught up | 88 to 193 | 314 to 486 | 346 to 503 | 307 to 412 |
| The first repeated commit arrives | 91 to 201 | 317 to 476 | 520 to 627 | 391 to 559 |
| The last queue has committed | 345 to 483 | 608 to 888 | 1,119 | 731 |

The limit is the detection plus about four round trips with a flush each: about 100 ms after a kill here, and 280 ms after a pause. **What stands in the way** differs by fault:

- After SIGKILL, the kernel frees the process's memory before it closes the sockets, which took up to 85% of the target.
- After the recovery, 120 to 400 ms are queueing: two survivors carry the load of three, the outage's backlog and the reads of keys that are not yet in memory. Their loops were about 80% busy over the whole step.
- With 500,000 leases, the workers' loops list their leases for the new subscriptions, and the brokers' loops spent half of their time on pages of leases.

| Change | Why | Result |
|---|---|---|
| A leader that suspects its quorum steps down 0.3 s later | It waited for 1 s. | A one-way link stalled 1,002 ms instead of 1,331, one fault each. |
| Successors are divided by load | The parity of shard IDs gave three of four busy shards to one survivor. | Two each in all three faults that were read. **No shorter stall was shown:** 483 and 569 against 346 and 443 after a kill, on a busier machine. |
| A worker lists the leases of all failed subscriptions in one pass, and no leader migrates between loops for 2 s after a failover | It made one pass per shard, and four services restarted during their recovery. | 1,167 against 1,119 ms: no gain by themselves. |
| For 1.5 s, scans of leases yield to the reads of repeated commits | See above. | 731 ms in one run. Two runs with a stack sampler attached took 1,850 and 2,160. |

One more run with all of these, at the same rate on the loaded machine, stalled 635 and 840 ms after a pause, 473 after a partition, 498 and 353 after SIGKILL, 1,601 after SIGTERM, 1,162 on a one-way link and 834 beside busy loops.
Its p99 was 2 to 7 s, so the survivors were saturated. The stall after SIGTERM began 2 s after the signal and was a wait for admission: that step reached only 59,000 commits/s.

Not tried: a class archive, since at this rate a pause that loaded one class stalled 608 ms; and a cache of entries on the successor, which could save part of the 10 to 90 ms between election and service.

Three runs of 4a955ef0 on a machine of their own had a host that withheld CPU time. The first found a peak of only 48,000 commits/s, so all ran at **29,000 commits/s, a quarter of the rate above.**
Every effect was verified. The scenario with 500,000 leases did not finish within its time limit.

| Fault | Longest stall, ms | Target |
|---|---|---|
| Pause, the first fault | 585, 548, 497 | 500: missed twice |
| Partition | 487, 384, 364 | 500 |
| One-way link | 858, 816, 727 | 1,500 |
| Flapping link | 367, 354, 361 | 1,500 |
| Starvation by pauses | 309, 261, 262 | 750 |
| Busy loops on its cores, with the [first threshold](starved-hosts.md) | 268, 273, 355 | 750 |
| SIGTERM | 68, 47, 122, the last after a flush of 90 ms | 75: missed once |
| SIGKILL | 144, 95, 102 | 150 |

At that rate the first fault does stall 100 to 160 ms longer than the second, so loading and compiling the failover's code remains a suspect.

## Remedies without a gain

| Remedy | Result |
|---|---|
| Sending to the deferred voter after three mean commit waits, at least 20 ms, instead of 100: [failover-hedge.patch](failover-hedge.patch) | With `--pause 80/500`, p99 was 142 to 161 ms instead of 142 to 167, and 4% fewer bytes were omitted. The same broker's leaderships stall for longer than its followers. |
| Huge pages for native memory, `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | Sockets closed 55 and 67 ms after SIGKILL, against 44 and 56. About 400 MB stayed in small pages either way. |
| Pausing the scan of keys after a page of leases, for four times its read time | With 500,000 leases, one run stalled 966 ms, and ready keys waited 5.7 s. |
| No speculative compilation, `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | One run each on a loaded machine: a pause stalled 506 ms instead of 563, and a kill 279 instead of 222. |

## The simulator's bound

`StallMonitor` fails a seed whose shard lacks a working leader for 3 s while a majority is verified, responsive and connected. In 300 seeds, 30 such stalls reached 1 s and three reached 1.7 s.
The only one above 2 s was the monitor's error: a shorter block of a link does not release the frames that a longer one holds. Later false alarms had two causes: a majority must be connected in each pair, and a connect that began in a slow phase is repeated only after 4 s. The planted bug `leader-without-quorum-stays` fails 2 of 44 seeds.
