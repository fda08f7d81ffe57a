# `audit-overflow.log` could fill the data volume

**Found by** a model tester, by reading.

**Symptom.** After a write error of standard error, every audit line goes to that file for as long as the broker runs.

**Cause.** The file had no limit.

**Fix.** At 256 MiB, over a million ordinary lines, it counts as [failed](audit-file-blocks-loop.md), so the change is not made. It is opened for each line, so moving it away needs no restart.

**Not chosen.** Rotation would delete lines that nobody has collected.

**Cost.** With a failed standard error and a full file, each audited change costs its shard an election.

**Test.** `BackgroundAppenderTest.fullFileRefusesChangesUntilItIsMoved`
