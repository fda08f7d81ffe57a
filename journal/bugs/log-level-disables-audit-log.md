# `TILLER_LOG_LEVEL=WARN` disabled the audit log

**Found by** the `guards` tester, a model.

**Symptom.** The deletion of a queue left no line.

**Cause.** Audit lines have the level INFO, and their logger inherited the root's level.

**Fix.** `logback.xml` gives that logger a level of its own.

**Cost.** None.

**Test.** `BackgroundAppenderTest.writesAuditLinesAtAnyLevel`
