# OutboxRelay deleted or repeated rows after a restore

Found by the `java` and `leads` testers, both models.

## Symptom

- A backup had numbered rows that were not yet sent. Their sequences later went to notices, or to other rows after an earlier backup was
  restored. Once the first backup was restored, the relay deleted them as sent.
- After `DELETE` and a data-only restore, or after a parallel restore beside a running relay, it sent the backup's rows again.

## Cause

The relay trusted every numbered row. It looked for restored rows only at the start of an epoch, only if Tiller's sequence was ahead of the
counter, and only by the table's file name, which `DELETE` keeps.

## Fix

- A trigger marks each row with the identity of that trigger's catalog row. A row of a dump either passes the trigger, which sees that it is
  older than its transaction, or was loaded while the trigger was missing or disabled, which changes the identity. No statement sends or
  deletes such a row, whenever it appears. It is held.
- A restore of the server's files leaves no such trace. The rows from before the server's start are held if Tiller has a sequence or an
  epoch that the counter lacks.
- Each statement on the counter requires the `xmin` of the relay's previous one, so a restored counter ends the epoch even if its values are
  equal.

The `check-clients` tester, a model, broke the first version in four ways:

| Case | Added |
|---|---|
| `CREATE DATABASE ... TEMPLATE` keeps the trigger's identity, and needs no restart. | The origin includes the database's OID. If Tiller is ahead and neither origin nor start time has changed, all rows are held. |
| `--disable-triggers` leaves an ordinary trigger, which a later restore in the replica role skips. | The relay sets it to `ENABLE ALWAYS` again, and holds the rows inserted before that. |
| A copy with a new producer name sent the copied rows, or stopped at their old sequences. | A used counter with the epoch 0 counts as restored. |
| A row that was deleted while it was being numbered left a gap for good. This fault was older. | Numbering locks its rows. |

Another model tester restored files that held a prepared transaction. Its row appeared only after the epoch had begun, and was sent again. The counter
now keeps the time of that restore, and a row from before it ends the epoch. That time was first the server's start, until a
further model tester promoted a standby that had started before its primary. `rowOfARestoredPreparedTransactionIsHeld` has the case.

## Rejected

None was built.
- Comparing a row's `xmin` with a stored transaction ID mistakes every insert under a savepoint for a restore.
- Holding all rows after each start of the server needs an operator after every ordinary restart.

## Cost

The tables have new columns, and each insert runs a trigger; the time was not measured. Rows of a dump are held even if nothing was sent
since. A relay that fails between its open and the record of its epoch can cause rows to be held.

## Test

`OutboxRelayTest`: the tests of data-only restores, of rows that return after the counter, and of sequences that went to notices.
`restartOfTheServerHoldsNoRow` checks the opposite case.
