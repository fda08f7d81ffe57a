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
added nothing and were left out.

## Each option by itself

Three alternating runs of `f2480ec` at 50,000 commits/s, in seconds 10 to 16 of the load:

| Options | CPU per commit, µs | p99, ms |
|---|---|---|
| Tiller's defaults | 149, 133, 137 | 138, 37, 61 |
| The JVM's inlining limits | 185, 154, 150 | 90, 179, 68 |
| No transparent huge pages | 146, 149, 133 | 168, 62, 49 |

We enabled huge pages because a TLB miss is expensive on a virtual machine, but they showed no gain.

## Not measured by themselves

- `G1HeapRegionSize=8m`: with a 1 GiB heap, a frame of 512 KiB would otherwise be a humongous allocation.
- G1 stays the default, because a full collection by ParallelGC can outlast an election timeout.
