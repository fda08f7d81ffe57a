# What the fixes of release 0.5.1 cost

Release 0.5.0 (34a6f2b5) and 0852e76a alternated three times on one machine of 32 cores, and every run verified all effects. Its host withheld CPU time from five of the six runs, so the latencies and the peak say little.

| Case | Measure | 0.5.0 | 0852e76a |
|---|---|---|---|
| `freight.json` on three brokers, steps of 8 s | CPU seconds that the host withheld | 30, 52, 86 | 203, 112, 1 |
| The second step at 160,000 commits/s | CPU per commit, µs | 55, 53, 54 | 54, 57, 51 |
| | Log bytes per commit | 6,494, 6,503, 6,484 | 6,542, 6,506, 6,541 |
| | p99, ms | 103, 90, 243 | 322, 283, 66 |
| 290,000 offered | Thousand commits/s | 224, 225, 157 | 150, 211, 277 |
| [Five slow disks](admission-by-delay.md), steps of 10 s | The worse overload step, % of the limit | 84, 91, 93 | 93, 91, 94 |
| | p99 in the second step back at 70%, ms | 190, 268, 143 | 995, 218, 231 |

The cost of a commit and the rate under overload are unchanged within that noise. The slower runs of `freight.json` are those that lost more CPU time, whichever the commit. A comparison of the peaks needs a quiet host.
