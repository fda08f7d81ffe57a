# A database and its copy both send the row of a prepared transaction

**Found by** a model tester, with a base backup that ran beside its original under the same producer name.

**Symptom.** The copy committed a prepared transaction and sent its row. The original committed it after its relay had detected the copy, and sent the row again.

**Cause.** The row is invisible when the relay holds the pending rows. The later check for restored prepared transactions exempts the rows of the running server.

**Fix.** The relay [stops on evidence](outbox-stops-on-evidence.md).
