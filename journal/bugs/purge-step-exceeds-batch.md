# A purge step ignored the size of its batch

**Found by** the simulator: seeds 22005351 and 22009653 of 20,000 on commit 087b38b4 had a log entry of 11 KB, where a batch and one request explain 9 KB.

**Cause.** Both entries held about 360 deletions of message rows. A step was limited to eight pages of rows, whatever their keys' length or the batch's limit.

**Fix.** A step ends when the batch is full, and the next one returns to the same key. Widening the simulator's bound was rejected: every other writer obeys it.

**Test.** `BatchSizeTest.purgeOfALongKey`.
