# The simulator passed 34,000 seeds with four bugs of merges

Model testers found them on real brokers. The simulator's shards did merge under faults, but each bug needs a fault within milliseconds of one step, or an absence longer than any random fault.

`DisturbedMerge` now runs one merge as a lasting fault, and reacts to the controller's requests. Each bug is planted, and each of these seeds passes without its patch.

| Planted bug | First failing seed from 1 |
|---|---|
| `merge-accepts-earlier-generation` | 65 |
| `split-strands-retired-shard` | 118 |
| `missed-part-counts-as-empty` | 154 |
| `uncommitted-merge-raises-counters` | 154 |

The fault was written with these bugs known, so it shows less about unknown ones.

## What failed

- Asking the absorbing leader for a hold after its seal found nothing, because it refuses new calls by then. Only a query that already waits gets the wrong position, so the fault first causes a transfer and delays its answer.
- A split at the drain was recorded before any shard had decided, which is harmless. The heartbeats that report it must be late too.
- Shards with rows became empty at different polls, and so never formed one run.
