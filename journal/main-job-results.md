# The main job against the baseline

`baseline` (`9c75b1c`) and `7d41214` alternated three times on an otherwise idle 32-core virtual machine: `freight.json`, three brokers of
4 cores on one disk, 6 s per rate. Each commit ran with its own client and defaults.

| Commits/s | Measure | Baseline | `7d41214` |
|---|---|---|---|
| 50,000 | p50 ms | 13, 15, 11 | 22, 24, 27 |
| | p99 ms | 24, 44, 20 | 39, 54, 60 |
| | CPU µs per commit | 164, 171, 166 | 139, 139, 140 |
| 100,000 | p50 ms | 68, 32, 21 | 45, 45, 50 |
| | p99 ms | 528, 98, 67 | 91, 87, 117 |
| | CPU µs per commit | 87, 97, 94 | 80, 76, 79 |
| | Disk bytes per commit | 12,472, 13,272, 13,198 | 7,321, 7,303, 7,433 |
| | Sent bytes per commit | 11,631, 12,391, 12,449 | 8,068, 8,049, 8,169 |

Together the changes save 16% of the CPU, 45% of the disk bytes and 35% of the network bytes. **They also nearly double the median latency
at moderate load**: loop pacing and staged outputs each trade latency for resources. At 100,000 commits/s the p99 is no better than the
baseline's. The baseline was not offered more, so no gain in peak throughput has been shown.

## Wrong guesses

- We took the disk for the limit, from a figure of 1.15 GB/s, and built two ways to write less before timing the baseline on an idle
  machine. That machine's disk took 1.3 to 1.5 GB/s, and CPU ran out at about the same rate.
- Short steps overstated the peak. An earlier sitting reached 140,000 commits/s at a p99 of 113 to 153 ms by steps of 20,000. In this
  one, a step from 100,000 to 140,000 fell behind or exceeded 400 ms in all three runs.

## Not tried

Fewer copies and allocations of each body between the socket and the log; assigning shards to loops by measured load; native epoll; and
polling instead of sleeping at low rates.
