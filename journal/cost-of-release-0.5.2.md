# What all fixes since release 0.4.0 cost

In each table, 33602f05 (0.4.0) and a later commit alternated three times on an otherwise idle 32-core AMD EPYC virtual machine. Three brokers of 4 cores had default settings and one shared disk.
Every run verified all effects. Each table had its own host, so compare only within one.

## The main job

`freight.json` ran for five minutes at 160,000 commits/s, with the command of `docs/performance.md`. 8b6f7d2e has the code of release 0.5.2.

| | 33602f05 | 8b6f7d2e |
|---|---|---|
| p50, ms | 24, 24, 26 | 26, 27, 29 |
| p99, ms | 60, 58, 65 | 66, 62, 75 |
| CPU per commit, µs | 49.8, 49.5, 49.9 | 50.2, 50.6, 50.7 |
| Disk bytes per commit | 6,833, 6,830, 6,821 | 6,832, 6,826, 6,818 |

The fixes cost 1.5% of CPU time and about 2 ms of the median. Both commits met the target of 100 ms on this host, so these runs do not show whether the late runs of 0.4.0 on another host are cured.

## Peak and failover

b5116b92 has the smaller socket buffers and the changes to elections of [saturated links](bugs/saturated-link-deposes-leaders.md), and the [limit on uncommitted batches](bugs/commits-of-long-runs-exhausted-the-heap.md).
`freight.json` ran without bursts, in steps of 8 s after a warm-up of 15 s.

| Commits/s offered | Measure | 33602f05 | b5116b92 |
|---|---|---|---|
| 160,000 | p99, ms | 65, 83, 66 | 51, 67, 56 |
| | CPU per commit, µs | 54, 53, 53 | 51, 54, 51 |
| 290,000 | Reached, thousands | 234, 269, 271 | 282, 269, 289 |
| 400,000 | Reached, thousands | 246, 246, 280 | 284, 269, 275 |

The smaller buffers were suspected of lowering the peak, and did not on loopback. Links between machines were not measured.

`tiller scenario failover-fixed-rate --scale 2` ran 80,000 commits/s:

| Longest stall, ms | 33602f05 | b5116b92 |
|---|---|---|
| Pause | 644, 624, 542 | 670, 461, 519 |
| Partition | 425, 444, 412 | 424, 460, 479 |
| One-way link | 794, 786, 874 | 805, 805, 852 |
| Flapping link | 440, 399, 422 | 422, 406, 388 |
| Starved of CPU time | 290, 316, 393 | 294, 380, 417 |
| Contended cores | 443, 456, 480 | 357, 336, 524 |
| SIGTERM | 72, 118, 93 | 45, 114, 78 |
| SIGKILL | 206, 277, 148 | 159, 158, 355 |

The ranges overlap in every row.

## Backlogs

| Case | Measure | 33602f05 | b70990d2 (0.5.1) |
|---|---|---|---|
| `freight-lag.json`, 80,000 commits/s offered for 30 s after a ramp of 25 s | Reached, thousands | 67, 62, 65 | 65, 66, 69 |
| | CPU per commit, µs | 92, 95, 94 | 101, 98, 96 |
| `cold-drain` at half scale | Commits/s, thousands | 184, 188, 179 | 151, 176, 162 |
| | Live sends' p99, ms | 198, 203, 340 | 181, 171, 379 |

**A cold drain is 11% slower than with 0.4.0,** and a lagging commit costs 5% more CPU time. Neither was traced to a change.
