# Shard sizes

## Problem

RocksDB divides the bytes of all blob files among key ranges in proportion to their table-file bytes, that is, by the number of
rows. A shard with 70 MB of large bodies reported 233 KiB, and a shard of one-byte messages was split instead. Split keys and
placement used the same figure, and a full disk compacted only the tables for which it was large.

## Options

Only the last was built; the comparison is reasoning.

| Option | Fault |
|---|---|
| Read the sizes in the blob indexes | The Java binding does not expose them. |
| Count bytes in each shard | A deletion does not know its row's size, and a total gives no split key. |
| Read a few rows at each estimate | It misses 70 large rows among a million small ones. |
| A size row beside every large row | Every deletion needs a second tombstone. |
| **Sample rows in proportion to their size as they are written** | One hash and one set lookup per checkpointed row |

The sample is stored with the rows and held in memory, so a deletion knows whether its row was sampled. It counts live bytes, which
is what a snapshot copies. The sampling interval is 64 KiB, or 1/32,768 of the store if that is more. By calculation, the standard
error is at most 3% for 70 MB in a small store, and 3.5% for 4 GiB in a store of 160 GB; a store of 1 TB has about 240,000 elements.

A store without a sample is read once when it is opened. Sampling in the background would shorten that one start, but the controller
would act on partial sizes meanwhile.

## Result

For 20 values of 1 MB beside 20,000 small rows, 07bf5f9 estimated 0 bytes. The sample is within 1%. A real shard with
500 MB of states that were being rewritten reported 613 and 692 MB in two runs, and now reports 500.1 MB.

Writing batches of 2,500-byte rows and deletions cost the writer 1,800, 1,828 and 1,713 ns of CPU per operation before, and 1,729,
1,880 and 2,221 ns afterwards, in alternating runs on a shared machine.
