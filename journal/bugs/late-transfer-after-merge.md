# A late transfer was stored again after a merge

**Found by** a model tester, with a proxy that delayed one transfer. Its destination split, and the part stored the repetition. After the queue's deletion
the part merged back, the delayed bytes arrived, and the processed output appeared in `_dead-letter`.

**Cause.** A destination recognizes a transfer for an earlier range by its end key, which assumes that ranges only shrink. A merge restores that key, without
the part's watermarks. Earlier generations were refused only from the barrier after the last merge on.

**Fix.** The absorbing shard refuses earlier generations no later than in the merge's own entry. It takes the generation from the retired shards' final rows,
so no message changed, and it works with a controller of release 0.4.

That alone failed the second case of the test. A source started its new generation and then drained, so it repeated old records with the new epoch, and no barrier
ever refused a late copy of those. A source now drains, starts the generation, and drains again. The first drain ends all records for deleted queues. The second
ends those that were sent with the old epoch meanwhile, whose watermarks will be deleted.

**Rejected.** A range version in the transfer's header needs a new feature level. The retired shards' watermarks, up to thousands each, would not fit the controller's records.

**Cost.** A drain takes one more round trip. A source of release 0.4 keeps the second case until it is upgraded.

**Test.** `AbsorptionTest.transferToTheUnsplitShardIsRefusedAfterTheMerge`.
