# With a serializable default, the outbox relay fell behind

**Found by** a model tester.

**Symptom.** At 2,500 inserts/s the relay failed about once per second, and its backlog grew.

**Cause.** It inherited `default_transaction_isolation`, so its statements conflicted with the inserts. Each failure cost a second and an epoch.

**Fix.** The relay and the ledger writer set read committed, for which their statements were written.

**Cost.** One statement for each connection.

**Test.** `DatabaseEnvironmentTest.examplesUseReadCommittedWhateverTheDefault`.
