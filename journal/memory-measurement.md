# Measuring memory growth

`dedup-state` must show that 10 million transient sessions leave no memory behind. Its check failed three times without a known leak
(see [scale scenarios](scale-scenarios.md)), so each replacement was tested on two builds: the normal one, and one that retained 20
bytes per session on the session's leader, about 64 MiB on each of three brokers. All runs were at full scale, on a shared machine.

| Measurement, in MiB | Limit | Normal build | With the leak | Verdict |
|---|---|---|---|---|
| `jvm.memory.used` after a garbage collection, ten samples | | 96 to 452, while histograms showed 30 to 90 | 170 to 575 | Removed. It includes non-heap memory and garbage allocated after the collection. |
| Live heap from a histogram, mean of the last three rounds minus that of the first three | 64 | 50, 34 | 56, 76 | Kept as a bound under load. Write buffers vary as much as the leak, which passed once. |
| Live heap after trimming, minus the mean of the first three rounds | 64 | 33 | 42 | Removed. The leak passed. |
| Live heap with empty write buffers, after trimming minus before the first round | 16 | 8 | 80 | Kept. The limit was chosen before the run. |
| Resident anonymous memory, round 10 minus round 7 | 32 | 8, 4 | 15 | Kept. The heap is resident from the start, so this is native memory. |

Native memory grows by 160 to 185 MiB in the first seven rounds and then levels off. That agrees with the store's cache and
memtables filling, which may take 320 MiB, but this cause is reasoning. The seven rounds and the limit were chosen after the first
run, and no native leak was planted.
