# Cache misses and copies of the main job

## Problem

A broker's profile of `freight.json` is flat, and its hottest methods are the first to touch some memory. On the AMD EPYC virtual machines, a dependent load from 256 MiB takes 254 ns, and a copy of
2,500 bytes 763 ns. One percent of a commit is therefore two misses. A loop iteration also copies more than a core's 1 MiB of cache holds, so even small tables are cold in the next one.

## Changes

The machine had no cycle counters, and its CPU time per commit varies by more than any of these gains. The figures are therefore **shares of one profile each,** before and after all changes, on a
loaded machine: at 211,000 commits/s on disk, and at 167,000 on tmpfs.

| Change | Before | After | Outcome |
|---|---|---|---|
| The state cache and its filter store and look up keys in groups of up to 32, whose misses overlap | 3.97% | 2.50% | Kept |
| Grants refer to their messages in the log entry, and only the frame copies them | 3.45% | 3.10% | Kept. We expected 1.5 points, but the remaining copy has the misses of both. |
| Each loop caches its free buffers and one read buffer | 1.38% | 0.99% | Kept |
| Waiting calls are in an intrusive list instead of a hash set | 0.48% | 0.09% | Kept |
| The third copy's compaction copies adjacent mutations at once | 1.68% | 1.38% | Kept |
| Write buffers apply surviving mutations in groups, as in `held-entries-prefetch.patch` | 3.09% | 3.05% | Reverted; 44ad0fd1 has it. The extra passes cost what the probes saved. |
| The buffer pool uses huge pages | | | Kept. The load above then takes 194 ns and the copy 586 ns. Its share in a broker was not isolated; all copies went from 8.0 to 7.2%. |
| Transfers within a broker use no socket | | | Kept, after these profiles. With three brokers they are a third of all transfers. |

Together the measured ones are 3 points, not the 10 that we had estimated.

## Not built

| Option | Why |
|---|---|
| Prepared outputs that stay in their request's frame | It saves about 1.2%, but one stalled destination would pin every frame for the prepare's timeout. |
| A checkpoint that leaves out the held entries | About 2%, from the messages in flight and their tombstones. Its rows would lack versions that only later entries replace, which snapshots and forced recovery assume never happens. |
| RocksDB's write batch encoded in Java | The calls that it saves are 0.5%. |
| Queues instead of the outbox's three hash maps | 0.9% |
| Flushes 0.7 ms apart | Switched within one run on disk, the flusher took 12% of a core either way. |
