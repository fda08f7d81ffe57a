# Two outboxes on one cluster lost rows

Found by the `clients` tester, a model.

## Symptom

Two services each ran `OutboxRelay` with their own database. Without any fault, about 70 of 600 rows were deleted and never stored.

## Cause

Both used the producer name `postgres-outbox`. A relay took the sequences that the other had stored as proof that its own rows were.

## Fix

The schema generates a name for each database. A copy of a database has the same name, so a relay also holds, instead of deleting, the rows
with stored sequences whenever Tiller has had an epoch that the counter lacks.

## Cost

If one relay fails before it deletes its sent rows, and the next before it records its epoch, those rows are held although they were sent.

## Test

`OutboxRelayTest`: `twoOutboxesShareACluster` and `rowsWhoseSequencesACopyOfTheDatabaseUsedAreHeld`.
