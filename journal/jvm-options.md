# JVM options

## Problem

Thirty seconds after a start under load, the optimizing compiler still had about 45% of a broker's profile samples, and the
broker was 8 s behind. A restarted broker does the same in production.

## Limiting inlining

Generated protobuf code and chains of callbacks inline into very large methods. In one run of `freight.json` at 20,000 sends/s, on
a busy machine, each of three brokers had different options. Their loads differed by a few percent.

| Options | Process CPU after 64 s | Of that, event loops |
|---|---|---|
| Defaults | 109.1 s | 54.8 s |
| `FreqInlineSize=100 InlineSmallCode=1000 MaxInlineLevel=9` | 92.8 s | 53.7 s |
| The same and `PerMethodTrapLimit=0 PerBytecodeTrapLimit=0` | 92.0 s | 54.0 s |

The limits save about 16 s of CPU per start, and the loops' CPU in the last 16 s of the run was the same within 1%. The trap limits
added nothing and were left out, until [an overload showed their use](steady-tail.md#changes).

## Each option by itself

Three alternating runs of `f2480ec` at 50,000 commits/s, in seconds 10 to 16 of the load:

| Options | CPU per commit, µs | p99, ms |
|---|---|---|
| Tiller's defaults | 149, 133, 137 | 138, 37, 61 |
| The JVM's inlining limits | 185, 154, 150 | 90, 179, 68 |
| No transparent huge pages | 146, 149, 133 | 168, 62, 49 |

We enabled huge pages because a TLB miss is expensive on a virtual machine, but they showed no gain.

## Region size and a newer JDK

`G1HeapRegionSize=8m` keeps a frame of 512 KiB from being a humongous allocation in a 1 GiB heap. We also hoped that JDK 25's smaller object
headers would save cache misses. Three runs each in turn, with 3 GiB heaps and `--warmup 20 --duration 6 --rate 15000,40000,90000`, while the
host withheld 17 to 88 CPU seconds per run:

| Options | CPU per commit at 80,000 commits/s, µs | Thousand commits/s of 180 offered |
|---|---|---|
| Tiller's defaults on JDK 17 | 100, 104, 98 | 136, 128, 148 |
| Regions of 2 MiB, the JVM's choice for this heap | 103, 105, 98 | 127, 125, 144 |
| JDK 25, with `UseCompactObjectHeaders` in the brokers | 101, 102, 99 | 116, 113, 135 |

Larger regions won each round by 2 to 7%, which is less than the spread between rounds. JDK 25 lost each round by 9 to 15%; we did not
find out why.

## Not measured

G1 stays the default, because a full collection by ParallelGC can outlast an election timeout. With one CPU or under 2 GB, the JVM would select the
serial collector, which has the same fault. `-XX:+AlwaysActAsServerClassMachine` prevents that, and unlike `-XX:+UseG1GC` lets a user name another collector.
