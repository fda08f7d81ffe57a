# A row that was pending in two databases with one producer name was sent twice

**Found by** a model tester. Row X was pending in a base backup, and the copy's relay sent it as sequence 1. On the original, a row Y with
a lower ID committed, and the paused relay resumed. It sent X again and held Y, which was never sent.

**Cause.** The fenced relay numbered Y as 1 and X as 2, so Tiller seemed to have no sequence that the counter lacked. The next epoch held
only the rows whose sequences Tiller had, assuming that both databases had numbered alike.

**Fix.** If an unknown epoch may have used the sequence of a row that is still in the outbox, and neither a restart nor a dump dates the
divergence, the relay holds all rows.

**Cost.** If one relay fails before it deletes its sent rows, and the next before it records its epoch, the whole backlog is held
instead of one batch. A [later fix](outbox-unused-epochs.md) removed that cost.

**Test.** `OutboxRelayTest.rowsThatACopyOfTheDatabaseMayHaveNumberedDifferentlyAreHeld`.

## Before the first epoch since the server's start

**Symptom.** If no relay had started an epoch on the original since its server's start, the original sent the rows inserted since then, even if a
copy had sent them.

**Cause.** The original's tables, epoch and sequence then equal those after a restore of the server's files followed by new rows, which must be
sent. The copy's equal those after a plain restart, which must hold nothing.

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| Hold all rows | After each restore, new rows would wait for the operator too. |
| Record each server's start in Tiller | It needs no clock, but leaves a producer name behind for each start. |
| Compare a row's insertion with the producer's last send | Chosen. The rule only adds held rows, so a wrong clock loses nothing. |

**Fix.** An open returns the time of the name's last send. The time of its last use would not do: an open changes it, and reading it needs a right on the cluster.

**Cost.** A field in the session row and in the open's response, and `NamedProducer.getPreviousSendTime`.

**Test.** `OutboxRelayTest.rowThatACopySentBeforeTheFirstEpochSinceTheServersStartIsHeld`.

## A database's clock that is ahead

**Found by** a review of the previous fix. The row was still sent twice if that clock was ahead of the broker's by more than the time from its insertion to the copy's send.

**Fix.** An open also returns its own time. If the database's clock showed a later time before the open, the relay reads that clock again and adds the difference
to the time of the last send. A clock that is behind is not corrected, so the change only adds held rows.

**Not chosen.** Always adding the difference: it includes the open's latency, so new rows would be held with correct clocks too.

**What remains.** The offset at the open stands for that at the send. The row is sent twice if it has shrunk by more than the time from insertion to send: the database's clock
was set back, or the producer's shard has a leader with a faster clock. An offset below the duration of the open goes unnoticed. Nothing records the earlier offset.

**Cost.** A field in the open's response, `NamedProducer.getOpenTime`, and up to two queries per epoch.

**Tests.** `OutboxClockTest.rowThatACopySentIsHeldIfTheDatabaseClockIsAhead`.

## A database's clock that was set back

**Fix.** If a row's `inserted_at` is in the future, no timestamp is trusted, and that rule holds all rows. It costs one more scan of the outbox, only where the rule applies.

**What remains.** Once the clock has passed every timestamp again, the tables and the producer equal those after a restore that new rows followed. A relay holds the rows in both cases or in neither.
The database's clock in each send would not separate them: it can be set back before the copy sends.

**Failed attempt.** Holding all rows in both cases removed the duplicate, but rows inserted after a restore then waited for the operator. Four tests failed, among them
`OutboxRelayTest.rowsInsertedAfterARestoreUnderARunningRelayAllArrive`.

**Tests.** `OutboxClockTest.rowThatACopySentIsHeldAfterTheDatabaseClockWasSetBack`; `rowThatACopySentIsHeldAfterTheClockHasPassedItsTimestampAgain` is expected to fail.

## After a numbered row was deleted

**Found by** a model tester. An operator deleted a numbered row, and a copy sent the next row with that sequence. The original sent it again.

**Cause.** Without a restart, an unknown epoch held the outbox only if a row still had one of its sequences.

**Fix.** An unknown epoch that may have sent now holds all rows in that case.

**Cost.** A broker of an earlier release does not report [unused epochs](outbox-unused-epochs.md). With it, a relay that fails between an open and its record makes the next one hold the pending rows.

**Test.** `DatabaseEnvironmentTest.rowThatACopySentWithTheSequenceOfADeletedRowIsHeldWithoutARestart`.
