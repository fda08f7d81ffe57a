# A row that was pending in two databases with one producer name was sent twice

**Found by** a model tester. Row X was pending in a base backup, and the copy's relay sent it as sequence 1. On the original, a row Y with
a lower ID committed, and the paused relay resumed. It sent X again and held Y, which was never sent.

**Cause.** The fenced relay numbered Y as 1 and X as 2, so Tiller seemed to have no sequence that the counter lacked. The next epoch held
only the rows whose sequences Tiller had, assuming that both databases had numbered alike.

**Fix.** If an unknown epoch may have used the sequence of a row that is still in the outbox, and neither a restart nor a dump dates the
divergence, the relay holds all rows.

**Cost.** If one relay fails before it deletes its sent rows, and the next before it records its epoch, the whole backlog is held
instead of one batch.

**Test.** `OutboxRelayTest.rowsThatACopyOfTheDatabaseMayHaveNumberedDifferentlyAreHeld`.

## Still open

If no relay has started an epoch on the original since its server's start, the original sends the rows inserted since then, even if a
copy has sent them. `rowThatACopySentBeforeTheFirstEpochSinceTheServersStartIsHeld` is expected to fail.

The original's tables, epoch and sequence then equal those after a restore of the server's files followed by new rows, which must be
sent. The copy's equal those after a plain restart, which must hold nothing. Comparing the producer's last use with the row's insertion
time could separate the cases, but depends on the clocks of two systems; it was not built.
