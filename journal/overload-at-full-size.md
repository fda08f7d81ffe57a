# Overload on separate machines

## Questions

One machine has no cost per packet and no hosts of unequal speed, and its five brokers each see a fifth of all outputs. It cannot answer these:

1. [Admission by delay](admission-by-delay.md) holds the peak on saturated disks. Does it also hold where brokers lack CPU time and workers are limited by latency? 24 brokers that run both releases in turn answer that, and check the scripts.
2. Is the collapse from 1.57 to 1.19 million commits/s gone on 200 brokers, and does the cluster recover? It never occurred on 48 at the same rate per broker, so this needs 200.

Every broker had its own virtual machine with 4 cores and 6 GiB of heap, as [before](time-at-full-size.md). The workload is `tidemark.json`, scaled to the broker count, with two shared clients on each load machine of 4 cores.
Steps last 15 s, and are 2 s apart. **Each row is one run,** and verified all effects. Latencies are those of the sends that were due in a step, so they include the wait in the producer. Under overload, the generator skips sends.

## 24 brokers

The runs are in their order, on the same 24 brokers and 14 load machines. Rates are thousands of commits/s. The builds are those of [the design](admission-by-delay.md).

| Build | 380 offered | 520, 520 | Log + checkpoint there, KB | p99 in the third step back at 144, s |
|---|---|---|---|---|
| C: only the disks' delay. A broker halted from a bug in it. | 349 | 254, 248 | 13.1, 13.9 | 14 |
| Release 0.4 | 362 | 243, 233 | 16.3, 17.2 | 1.8 |
| D: also the wait of grants | 354 | 354, 332 | 7.9, 8.4 | 6.1 |
| D, with that wait bounded at 110 ms, and without the step of 280 before | 321 | 377, 333 | 8.1, 8.4 | 0.25 |

- **The collapse does not need 200 brokers.** It needs a load above the peak, which the earlier runs on 48 had not offered.
- With C, the median loop's delay rose from 5 to 21 ms while the logs had 3. Both stages built backlogs, across thousands of queues. Once messages lived for 500 ms, the omitted third copy fell from 40 to 12 MB/s per broker.
- With D, the shards of the slowest brokers fell to a tenth of the others' rate, and their sends waited for 40 to 57 s. Arrivals and followers' work kept those brokers busy whatever they admitted. A shard now keeps a share of its log.

## 200 brokers

Commit 44b961c7 and then release 0.4 ran on the same 200 brokers and 104 load machines, after a ramp of 70 s. They verified 308 and 322 million commits.

| Million commits/s offered | 44b961c7: reached | p50, s | p99, s | KB; µs per commit | Release 0.4: reached | p50, s | p99, s | KB; µs per commit |
|---|---|---|---|---|---|---|---|---|
| 1.2 | 1.21 | 0.21 | 1.5 | 8.1; 210 | 1.20 | 0.23 | 1.1 | 8.0; 202 |
| 1.2 | 1.19 | 0.24 | 2.4 | 8.0; 207 | 1.20 | 0.27 | 1.3 | 8.0; 201 |
| 1.7 | 1.65 | 0.36 | 28 | 8.1; 171 | 1.67 | 0.40 | 9.6 | 8.6; 171 |
| 2.2 | **1.99** | 0.58 | 75 | 8.7; 153 | **1.94** | 1.2 | 37 | 10.0; 163 |
| 2.9 | **1.86** | 3.1 | 72 | 8.9; 161 | **1.48** | 15 | 71 | 16.6; 246 |
| 2.9 | **1.74** | 4.9 | 63 | 9.1; 168 | **1.36** | 28 | 79 | 17.5; 266 |
| 1.2 | 1.71 | 0.52 | 52 | 9.4; 173 | 1.68 | 21 | 65 | 12.1; 206 |
| 1.2 | 1.50 | 0.31 | 40 | 10.0; 195 | 1.83 | 14 | 50 | 10.9; 186 |
| 1.2 | 1.36 | 0.28 | 27 | 9.6; 202 | 1.80 | 7.4 | 37 | 10.8; 178 |
| 1.2 | 1.26 | 0.25 | 13 | 9.5; 211 | 1.73 | 0.97 | 24 | 10.3; 179 |

- At 1.46 times its peak, the cluster kept 94% and then 88% of it, against 76% and 70%. The target is 90%.
- The typical message was at 0.5 s in the first step after it, and with release 0.4 still at 1 s in the fourth. **The slowest 1% did not recover within 30 s.**
- **Up to the peak, the slowest 1% were slower than with release 0.4,** by 1.4 to 2.9 times. At 1.2 million, 15 to 25% of them waited for admission. We assume that the limit holds back the shards of slow hosts, which used to store that backlog.
  One run of each cannot separate that from the hosts.
- The generator skipped 11.6 million sends instead of 4.6, because the brokers no longer store what they cannot deliver.

### Where the time goes

| Commit 44b961c7 | 1.2 million offered | 2.2 million | 2.9 million, second step | Limit |
|---|---|---|---|---|
| Reached, millions | 1.21 | 1.99 | 1.74 | 2.94 |
| Send to second commit: typical; slowest 1% | 209 ms; 1.5 s | 578 ms; 75 s | 4.9 s; 63 s | 274-420 ms; 2.0-2.7 s at 1.2 million |
| Send alone: typical; slowest 1% | 40 ms; 473 ms | 152 ms; 69 s | 3.4 s; 52 s | |
| Longest stall, s | 7.5 | 9.4 | 19 | |
| **A broker's 4 cores** (median; 90th percentile; highest) | | | | |
| User code | 0.88; 1.03; 1.27 | 1.17; 1.32; 1.52 | 1.12; 1.30; 1.45 | |
| Kernel and tunnel, without interrupts | 1.45; 1.56; 1.65 | 1.42; 1.57; 1.68 | 1.39; 1.50; 1.63 | |
| Soft interrupts | 0.25; 0.27; 0.28 | 0.24; 0.26; 0.27 | 0.24; 0.26; 0.29 | |
| Stolen by the host | 0.23; 1.05; 2.42 | 0.30; 0.86; 2.38 | 0.33; 1.11; 2.21 | |
| Idle while the disk works | 0.07; 0.09; 0.10 | 0.05; 0.06; 0.12 | 0.05; 0.07; 0.12 | |
| Idle | 1.03; 1.18; 1.36 | 0.75; 0.97; 1.57 | 0.80; 1.00; 1.53 | |
| Of the above, the four loops | 0.96; 1.04; 1.13 | 1.09; 1.20; 1.29 | 1.04; 1.14; 1.25 | |
| Loops that wait for a core, on average | 1.9; 2.1; 2.4 | 2.2; 2.3; 2.4 | 2.1; 2.3; 2.5 | |
| Disk busy, % | 25; 30; 36 | 21; 27; 38 | 23; 28; 47 | |
| Sent, MB/s | 59; 66; 79 | 102; 118; 145 | 88; 108; 133 | |

The limit is a program that does only the job's socket I/O, checksums and flushes, with ideal balancing. It ran last on the same machines, in steps of 5 s on new JVMs, and reached 2.94 million of 4 million offered.
Its latencies are those of the median load machine, and probably include its compilation: on other machines it had 100 ms and 0.52 s. So the peak is within 1.5 times the limit.

After the schedule's end, the rate fell below 5% within 3 s, and the last commit came after 31 s. With release 0.4, those took 16 and 22 s.

**Why the last were last.** In the last step, 87% of the slowest 1% waited for a grant. Of its 20 largest causes, 16 name one load machine, whose host withheld 2.7 of its 4 cores throughout. Its workers drained their backlog slowly.
Under overload, the slowest waited in their producers or for dispatch at a dozen brokers, of which none had over 13%.

**What stands in the way** is CPU time for the loops. They run on 1.1 cores and wait for one twice as long, while the kernel and the tunnel take 1.65. The disks are a quarter busy.
The fall from 1.99 to 1.74 million comes with 10% more CPU time per commit, in reads and compactions: slow hosts still store a backlog of arrivals, which no limit on their own sends prevents.
