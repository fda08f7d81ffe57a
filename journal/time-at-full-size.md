# Where the time goes on 200 brokers

## Questions

One machine saturates with a fiftieth of this traffic, so it cannot answer these:

1. With a client per worker and one stage 10 s behind, what limits a broker: its loops, the kernel, the disk, or waiting for others? 24 brokers answer that, and check the scripts.
2. Do 200 brokers hold 1.2 million commits/s of that traffic while one fails each minute, and which waits cause the stalls? Connections per broker, the controller's work and the slowest machine all grow with the size.
3. That run was slower than release 0.3's on other machines. Is the release or the machines the cause? 48 brokers that run both releases in turn answer that.
4. On those 48, this release's typical message was slower than in one run of 0.3. Is that difference real, and is the scatter of replicas its cause? It needs a cost per packet that one machine lacks; 24 brokers that alternate the builds answer it.
5. Does this release lose or repeat a message on 1,000 machines, with 400 brokers, balancing, skew, power losses and a partition? One machine holds 50 brokers, and a grid of forwarders starts at 100.
   Only 500 machines were available, so the run had the 400 brokers and fewer load machines.
6. The first run without lag had its tail set by three load machines, and its peak collapsed with heavy checkpoints. Since then the generator spreads each queue's workers, and an [overload starts no tails](overload-collapse.md).
   What are the p99 and the peak now? The collapse did not occur on 48 brokers, so this needs 200.

Every broker had its own virtual machine with 4 cores and 6 GiB of heap. The network is tunnelled in software on those same cores, and the hosts withhold ("steal") CPU time from the machines.
The workload is `tidemark.json`, scaled to the broker count. **Each row is one run.** [benchmarks/fleet](../benchmarks/fleet/README.md) has the scripts.

## The main job at full size

Commit b2655365 ran on 200 brokers, with 200 shared clients on 50 load machines of 8 cores, no lag, a ramp of 60 s and steps of 30 s. It verified 238 million commits.
In a second step at 1.2 million, which the table omits, one broker was killed and one was paused.

| | 1.2 million commits/s offered | 1.7 million | 2.2 million | Limit |
|---|---|---|---|---|
| Reached, millions | 1.17 | 1.64 | 1.41 | 2.29 |
| Typical message, send to second commit | 281 ms | 528 ms | 8.7 s | 100 ms at 1.2 million |
| Slowest 1% | 28 s | 58 s | 48 s | 0.52 s |
| Send alone: typical; slowest 1% | 72 ms; 1.6 s | 113 ms; 8.3 s | 414 ms; 30 s | |
| Broker CPU per commit, µs | 206 | 179 | 248 | |
| Disk; network per commit, KB | 8.1; 9.4 | 9.3; 9.8 | 15.5; 12.5 | |
| **A broker machine's 4 cores** (median; 90th percentile; highest) | | | | |
| User code | 0.91; 1.00; 1.20 | 1.15; 1.32; 1.58 | 1.36; 1.49; 1.69 | |
| Kernel and tunnel, without interrupts | 1.54; 1.62; 1.68 | 1.47; 1.58; 1.72 | 1.48; 1.64; 1.87 | |
| Soft interrupts | 0.27; 0.30; 0.34 | 0.27; 0.29; 0.37 | 0.26; 0.29; 0.39 | |
| Stolen by the host | 0.12; 0.46; 1.73 | 0.22; 0.47; 2.53 | 0.35; 0.48; 2.19 | |
| Idle while the disk works | 0.16; 0.19; 0.31 | 0.10; 0.13; 0.17 | 0.05; 0.09; 0.14 | |
| Idle | 0.95; 1.05; 1.70 | 0.74; 0.91; 1.87 | 0.45; 0.70; 1.07 | |
| Of the above, the four loops | 0.94; 1.00; 1.08 | 1.01; 1.09; 1.24 | 0.92; 1.01; 1.12 | |
| Loops that wait for a core, on average | 1.9; 2.1; 2.3 | 2.1; 2.3; 2.4 | 2.3; 2.5; 2.7 | |
| Disk busy, % | 21; 25; 32 | 19; 24; 32 | 18; 24; 40 | |
| Sent, MB/s | 57; 63; 70 | 84; 96; 111 | 94; 112; 126 | |

The limit is that of a program that does only the job's socket I/O, checksums and flushes, with ideal balancing. It ran earlier on 200 other machines of this kind, in steps of 5 s, and its latencies are those of the median load machine.
So the peak is within 1.4 times the limit, the typical message within 2.8 times, and the slowest 1% far outside it.

The overload then drained. Half of the 100 load processes last reported over 100 commits/s 43 s after the schedule's end, 90% also at 43 s, and the last at 48 s. They report every 5 s.

**Why the last were last.** Three of the 50 load machines had 3 to 5 of their 8 cores stolen, and the six largest causes of the slowest 1% at 1.2 million each name one of them. The generator gave a load process consecutive queues, so those machines
had all the workers of their queues. **The load machines were therefore the limit of the tail.** It now deals workers to all processes.

**Why the peak fell.** At 2.2 million, checkpoints wrote 4.6 KB per commit, and RocksDB and the reads took 0.5 cores instead of almost none. Release 0.3 had held 2.19 million on other machines.

**What stands in the way.** The loops get one core of four. The kernel and the tunnel take 1.8, and the loops wait for a core twice as long as they run, although one is idle. We attribute that to the tunnel's higher priority and to
a kernel that packs threads onto few virtual cores. The disk is no limit. A profile on 24 brokers had 33% of the broker's samples in system calls, and no Java method above 1%.

## The bad day

| | 24 brokers, 07fc10ee | 200 brokers, b2655365 | 48 brokers, e528d125 |
|---|---|---|---|
| Commits/s offered | 144,000 | 1.2 million | 288,000 |
| Faults | 3 in 200 s | 5 in 300 s | 5 in 300 s |
| Result | Held; 36 million commits verified | **Not held, and abandoned unverified** | Held; 99 million verified |
| CPU per commit, µs | 210 | | 243 |
| Longest stall | 11.4 s | | 8.4 s |

- **On 24 brokers the stall figure was the generator's.** It counted the lag itself, so every second had a stall of 2 s. The 11.4 s were real, and had no injected fault: a host stole three cores of one broker for 20 s.
- **On 200 brokers the load processes failed first.** The 18 of 100 with the busiest and the quietest queues made about a third of their sends or fewer, and 13 of them reached their limit of 20,000 descriptors. Others were at their machine's packet limit.
  The controller meanwhile started 396 splits, 1,054 moves and 1,513 transfers. A repetition needs the new dealing of workers, and 100 load machines.
- **On 48 brokers** the longest stall of a typical second was about 1.5 s, so the target of 1 s is missed even between faults. The power losses were followed by stalls of 2.1 and 4.5 s, and the pauses by 1.9 and 4.5 s.
  The cut stalled one shard for 8.4 s, while 2.6 cores of its second voter were stolen. One flush of 4.8 s caused a stall of 6.8 s. The slowest 1% were 15 s later than the lag, and 83% of them waited for a worker's credit.

### The repetition on 200 brokers

Commit fe372fd2 ran on 200 brokers and 104 load machines of 4 cores, with a client for each of the 20,000 workers, and the second stage 10 s behind. After a ramp of 90 s, the five minutes had
two power losses, two pauses of 10 s and a cut of 15 s, one minute apart. The log used direct I/O, whose writes the simulated power loss keeps.

**It held, and verified 419 million commits. The longest stall was 13 s, against a target of 1 s.**

| | Result | Limit or target |
|---|---|---|
| Commits/s | 1,199,671; no send refused or skipped, no lease expired | 1.2 million offered |
| Send to second commit: typical; slowest 1% | 10.03 s; 25.3 s | The lag of 10 s |
| Send alone: typical; slowest 1% | 88 ms; 1.8 s | |
| Per commit: CPU; disk; network | 221 µs; 11.2 KB; 10.7 KB | |
| Splits; moves; leadership transfers | 20; 79; 558 | |

| Cores of 4 (median; 90th percentile; highest) | Brokers | Load machines |
|---|---|---|
| User code | 1.00; 1.10; 1.19 | 0.73; 0.83; 1.20 |
| Kernel and tunnel, without interrupts | 1.42; 1.51; 1.60 | 1.27; 1.42; 1.51 |
| Soft interrupts | 0.25; 0.27; 0.28 | 0.23; 0.27; 0.29 |
| Stolen by the host | 0.44; 0.96; 2.26 | 0.54; 1.16; 2.32 |
| Idle | 0.78; 0.94; 1.17 | 1.19; 1.39; 1.59 |
| Disk busy, % | 20; 23; 28 | |

- **The saturated resource is the CPU time of the most stolen brokers.** The two longest stalls each waited for a follower on such a host. The one of 13 s began with the first power loss, which left that follower as a shard's
  only other voter; its host withheld 1.6 cores, and a batch waited 7.2 s for it. The one of 12 s had no injected fault, and its follower lacked 2.1 cores. Such a follower lags, which delays commits once a quorum needs it.
- Of the slowest 1%, 84% waited for a grant or for a worker's credit, and no broker had more than 4% of them. We did not separate the stolen load machines' share of that, so the p99 is not Tiller's alone.
- The device wrote a median of 68 MB/s, which matches the 11.2 KB. The processes' own counters had 20.4 KB; we assume that they count a page of the cached log each time that it is dirtied.

## Faults on 400 brokers

Commit 90eb82f9 ran on 400 brokers and 100 load machines, all of 2 cores, with balancing on. The log was buffered, so that a power loss discarded unsynced writes.
For 180 s after a ramp of 60 s, 94 load machines ran `tidemark.json` at 60,000 sends/s with all its queues and skew, and six ran `ordered.json`.

| Seconds from the start | Fault |
|---|---|
| 79 | Power loss of the first broker, a replica of the controller, for 10 s |
| 114 | Power loss of nine neighbouring brokers, and thus of whole shards, for 5 s |
| 154 | 20 brokers are cut off from all other machines for 30 s. Ten are neighbours. |
| 214 | Power loss of one broker, for 10 s |

**Both workloads verified:** 13.2 million sends and 26.4 million commits, with no loss, duplicate or reordering, and no send refused or skipped. No broker logged an error, and all 1,504 shards were healthy at the end.
The controller made 45 splits, 323 moves and 289 transfers meanwhile. The typical message took 64 ms. The longest stall, 41 s, was of a shard whose majority was behind the cut; 1,969 leases expired.

At this low rate per broker nothing batches: a commit cost 1.8 ms of CPU time and 2.9 flushes.

## The main job at full size, repeated

Commit 90eb82f9 ran on 200 brokers and 104 load machines of 4 cores, with shared clients, no lag, a ramp of 70 s and steps of 25 s. It verified 180 million commits. The generator skipped 0.9% of its sends.

| | 1.2 million commits/s offered | 1.7 million | 2.2 million |
|---|---|---|---|
| Reached, millions | 1.21 | 1.57 | 1.19 |
| Send to second commit: typical; slowest 1% | 332 ms; 6.1 s | 688 ms; 41 s | 13.8 s; 43 s |
| Longest stall, s | 9.5 | 26 | 26 |
| Broker CPU per commit, µs | 207 | 184 | 305 |
| Log; checkpoints per commit, KB | 7.4; 1.0 | 8.2; 1.6 | 12.4; 7.1 |
| **A broker's 4 cores** (median; 90th percentile; highest) | | | |
| User code | 0.93; 1.12; 1.55 | 1.11; 1.27; 1.49 | 1.36; 1.50; 1.61 |
| Kernel and tunnel, without interrupts | 1.36; 1.49; 1.57 | 1.39; 1.50; 1.61 | 1.43; 1.55; 1.69 |
| Stolen by the host | 0.45; 1.42; 2.55 | 0.41; 1.34; 2.53 | 0.47; 1.13; 2.20 |
| Idle | 0.82; 1.03; 1.35 | 0.68; 0.93; 1.94 | 0.39; 0.64; 1.14 |
| Stolen from a load machine | 0.63; 1.99; 2.73 | 0.60; 1.87; 2.92 | 0.50; 1.75; 2.86 |

- **Wrong guess:** that starting no tails under overload would end the collapse at this size. The backlog here is older than that rule's 3 s, so it is stored: the third copy and the checkpoints
  double the bytes, and raise the cost by two thirds. Both runs of this release thus fell past their peak, whereas an earlier commit reached 2.19 million on other machines. The two were never run on the same 200.
- These hosts withheld more than those of the first run: 1.4 cores at the brokers' 90th percentile, against 0.5. About a quarter of the slowest 1% at 1.2 million came from one load machine, so the tail is again not Tiller's alone.
- **What stands in the way** is that brokers which are short of CPU time admit more sends than they finish, and a stored backlog then takes more of that time. The disks were at most 42% busy.

## This release against 0.3 on 24 brokers

The builds took turns on the same 24 brokers and 13 load machines, each as a new cluster, at 144,000 commits/s for 25 s after a ramp of 50 s. The rows are in the order of their runs, and each verified.

| Brokers; load generator | p50, ms | p99, ms | Longest stall, s | CPU per commit, µs | Flushes per 1,000 commits |
|---|---|---|---|---|---|
| 0.3; 0.3 | 94 | 455 | 1.1 | 167 | 147 |
| fe372fd2; fe372fd2 | 130 | 676 | 1.9 | 173 | 113 |
| The same with four replication peers | 112 | 1,114 | 3.5 | 183 | 120 |
| fe372fd2; 0.3 | 133 | 754 | 1.7 | 172 | 107 |
| 0.3; 0.3 | 110 | 659 | 2.1 | 169 | 141 |
| fe372fd2; fe372fd2 | 115 | 344 | 0.9 | 175 | 120 |

Four more runs were made, but their summaries were lost: we ended the cluster without checking that they had been copied. The brokers' own counters remain for the last pair. On the median broker, a batch took 27.5 ms
to commit on 0.3 and 30.2 ms now. Packets, frames and the loops' CPU time were within 5%, and the control loop took 0.03 cores instead of 0.02.

So the typical message is slower in both pairs, by 38% and 5%, and the cause is in the brokers. It remains unknown: the one run without the scatter lies within the spread of the others.

## This release against 0.3 on the same 48 brokers

There were 27 load machines of 4 cores, shared clients, no lag, a ramp of 55 s and steps of 20 s. The rows are in the order of their runs. Cells show p50 / p99 in ms, the longest stall in s, and µs per commit. Each run verified, and reached at least 94% of each rate.

| Build | 288,000 commits/s | 408,000 | 528,000 |
|---|---|---|---|
| 61836076 | 165 / 1,319; 2.9; 186 | 242 / 1,212; 2.1; 152 | 289 / 8,192; 6.1; 137 |
| 0.3 (ef950c09) | 134 / 635; 1.8; 180 | 184 / 3,981; 2.5; 150 | 232 / 8,061; 1.9; 131 |
| 61836076 | 188 / 664; 2.7; 185 | 220 / 2,998; 2.7; 162 | 328 / 6,849; 4.1; 142 |
| 0.3 | No result: one load process had not finished when the next run began | | |
| 61836076 with `loop-count=2` | 181 / 2,687; 5.9; 167 | 200 / 2,359; 3.8; 133 | 291 / 6,291; 3.4; 121 |
| 61836076 with a frame spacing of at most 12 ms instead of 40 | 219 / 1,417; 2.9; 187 | 389 / 23,855; 4.9; 178 | 469 / 16,777; 3.8; 145 |
| e528d125, which pins its loops | 232 / 1,114; 4.4; 211 | 203 / 831; 1.8; 162 | 313 / 3,686; 2.9; 141 |

- **This release is no faster here, and its typical message is slower** than in the one run of 0.3: by 20 to 40% for 61836076. Its stalls were mostly longer. The wider [scatter of replicas](replica-scatter.md) is a suspect, and was not tested alone.
- Neither release collapsed at the rate per broker at which the 200 did, so that collapse is not explained.
- **The tail belongs to a few brokers.** In most steps of the reports that we read, one broker had half or more of the slowest 1%. The most stolen machine of each sampled step lost 1.9 to 2.4 cores, and the median one 0.2 to 0.5.
- 61836076 resigned its leaderships when its host stole cores, about 85 times in these runs. Most of those episodes were over within 5 s, so the threshold was raised. The new one has not run on separate machines.
- Two loops save 10 to 15% of the CPU time, and cut the waiting loops from 1.9 to 0.65. They gained no latency.
- **Wrong guess:** that the spacing of frames causes the median. A shorter spacing was worse at every rate.
- **Wrong guess:** that pinning would give the loops the idle core. On 24 brokers at 200,000 commits/s, in alternating steps, it cut the waiting loops from 1.95 to 1.38, raised the cost from 143-154 to 158-165 µs, and gained no latency.
  It was later [reverted](thread-scheduling.md#reverted), so e528d125 differs from the release in that.
