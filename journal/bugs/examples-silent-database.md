# The PostgreSQL examples hung on a silent connection

**Found by** a model tester, whose proxy stopped forwarding on open connections.

**Symptom.** The relay, its standby and a ledger handler waited without a log line.

**Cause.** The driver has no default timeout for reads.

**Fix.** Both programs set a socket timeout of 30 s. A shorter lock timeout keeps abandoned sessions from collecting behind a long lock.

**Cost.** A statement that takes longer fails and is repeated. For a payment, that counts an attempt.

**Test.** `DatabaseEnvironmentTest.examplesReconnectIfTheServerIsSilent`.
