# Stopping a bulk send at a refused line

## Problem

On 07bf5f9, `tiller send --jsonl` stored lines after one for a missing queue, although its page said that it stops there.

| Option | Result |
|---|---|
| One session for all lines, which stops at any refusal | Built and removed. Its shard forwards most bodies: 1.5 to 3 times slower, and one run timed out. `--producer` still works that way. |
| Check each line and its queue first, send to all shards, and list the lines that a broker refuses | Chosen. |

## Result

100,000 lines of 2,000 bytes to 24 queues on three brokers, alternately, on a loaded machine: 5.2, 5.0, 3.3 and 4.5 s on 07bf5f9, and
3.4, 3.9, 3.4 and 3.3 s now. The times include the start of the JVM.
