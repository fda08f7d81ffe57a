# Failover time

A silent broker stalls its shards for about 2 s, and a killed one for about 0.3 s. Three small fixes are in the product. A failure detector
that cuts the silent case to 0.4 s is a prototype, [failover-detector.patch](failover-detector.patch).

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

## The prototype

Suspicion only starts a pre-vote or a retry, so safety depends on no clock.

- Each broker sends its replication peers a heartbeat every 25 ms on a separate connection, once the cluster requires protocol 4. The timeout is twice
  the longest recent silence, within 200 to 350 ms. Raft traffic must be silent too.
- After 60 to 120 ms of silence, a caller asks the followers for the successor, and closes its connection only on that evidence.
- `NOT_LEADER` waits up to 100 ms so that it can name the new leader.
- Shards alternate their deferred voter. Otherwise one survivor gets all leaderships: 20 of 20 in five kills.

The patch applies to 9ff215e3. On 83016dc8 with the three fixes, it shortens the stall of `PAUSE` from 2,057 (1,811 to 2,689) to **425** (386 to 482).
An earlier revision was measured on ef950c09, whose stall without a fault is 69 (65 to 93):

| Fault | Runs | ef950c09 | Shorter timers only | Fixes and prototype |
|---|---|---|---|---|
| Kill | 5 | 366 (233 to 1,475) | 232 (219 to 513) | 163 (122 to 236) |
| Pause | 5 | 2,169 (1,828 to 2,629) | 686 (581 to 839) | 462 (398 to 531); 584 without alternation |
| Partition | 5 | 2,268 (1,889 to 2,769) | | 469 (394 to 593) |
| SIGTERM | 5 | 164 (148 to 169) | | 100 (94 to 238) |
| `--slowdown-interval`, 40% load | 2 | 3,791; 5,520 | 546; 608 | 419; 433 |
| Zone partition, 40% load | 1 | 1,958 | 608 | 429 |
| Partition, 200 brokers, low load | 1 | 2,279 | | 281 |

**Shorter timers** (tick 25 ms, 8 election ticks, ping 80 ms, silence 240 ms, retry 20 ms) were rejected. Entries are held for a number of ticks, so at saturation the omitted bytes fell
from 80 to 5 MB, CPU rose by 20%, and p99 went from 1.2 s to 3.6 and 6.5 s in two runs. Pauses of 180 ms also caused a false election.

**Why the prototype is not in the product.**

- At saturation, the earlier revision raised the median p99 from 1.2 to 3.2 s (2.8 s without alternation) and cost 3.6% of the throughput. The cause is unknown.
- On an oversubscribed host it had three false elections in 4.5 minutes, against one without it. Simulated runs had none. Collector pauses of 200 ms reach its timeout.
- It has no tests of its own. This revision has run no simulator seeds, and not beside an older broker.

The earlier revision also made an idle worker send 121 requests instead of 3 to 6, because two kinds of `WatchLeader` replaced each other on the broker.
A field now distinguishes them, which also keeps the old response for old clients, and `IdleWorkerScenarioTest` passes.

Not built: sending to the deferred voter after 20 ms instead of 100, pushing leader changes to clients, successors that the controller assigns,
and an index of leases by worker, so that a new leader need not scan all keys.
