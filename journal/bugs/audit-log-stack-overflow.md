# One request halted a leader through the audit log

**Found by** the `guards` tester, a model. A token with almost no right sent a producer reset with an unknown field that was nested 10,000 times.
The shard's leader exited with a `StackOverflowError`. One flat unknown field of 25 MB exhausted its heap instead.

**Cause.** `AuditLog` gave the caller's message to `TextFormat`, which parses every unknown length-delimited field as a message, with no limit.
Known strings and lists were printed at any length too.

**Fix.** `AuditParameters` copies only known fields, and cuts values at 1,024 characters and lists at 256 elements. Every audit line passes through it.
`ProtobufRequest` also discards unknown fields as it parses, so that none reaches a stored record.

**Rejected.** Omitting the parameters of a large message: a caller could then pad a request to keep its target out of the log.

**Cost.** One copy of the parameters per audit line. Not measured.

**Tests.** `AuditParametersTest`, `ProtobufRequestTest`.
