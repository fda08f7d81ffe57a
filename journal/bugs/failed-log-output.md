# An audit line was lost when its write failed

**Found by** a model tester, with standard error on a pipe whose reader had exited, and on a full device.

**Cause.** Only a blocked write sent the line to `audit-overflow.log`. `System.err` discards errors, so a failed write looked like a quick one.

**Fix.** `BackgroundAppender` reads the stream's error flag after each line.

**Cost.** The flag cannot be reset, so after one error every audit line also goes to that file until the broker restarts.

**Test.** `BackgroundAppenderTest.failedOutputLosesNoAuditLine`
