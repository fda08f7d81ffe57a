# Large rows stopped OutboxRelay

Found by the `java` tester, a model.

## Symptom

With 100 rows of 1 MB and a link of 100 Mbit/s, two relays fenced each other every 3 s and stopped at row 34. One row of 540 MB made the
relay's query fail for ever.

## Cause

The relay did not renew its lease while it read a batch of 100 rows or waited for the send buffer, and each new epoch sent the saved rows
again. It read every body whole.

## Fix

A batch has one row or at most 1 MB, so it never fills the buffer. Saved rows are deleted before an epoch sends. The lease is also renewed
during the open, and released after a failure. A row far above the limits is held without being read.

## Cost

More batches for large rows; not measured. The database link must still carry one batch within the 3 s lease if a standby runs.

## Test

`OutboxRelayTest.largeRowsAreSentInSmallBatchesAndOneBeyondTheHeapIsHeld`.
