# The PostgreSQL examples relied on the server's synchronous_commit

Found by the `java` tester, a model.

## Symptom

With `synchronous_commit=off` and a few kills of one PostgreSQL backend, `OutboxRelay` stored 400 of 7,500 rows twice, and `LedgerWriter`
lost 29 of 600 payments.

## Cause

Crash recovery undid a commit after Tiller had acted on it: the relay's numbering, or the writer's payment.

## Fix

Both set `synchronous_commit = on` on their own connections. The tests' server now has `off` as its default.

## Cost

One flush per transaction on such a server; not measured.

## Test

`OutboxRelayTest.sequencesAreDurableWhateverTheServersDefault` and `PostgresExamplesTest.paymentIsDurableWhateverTheServersDefault` read the
setting in a trigger.
