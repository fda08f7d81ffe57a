# Slow reads on all brokers moved leaderships without end

**Found by** a model tester, in a check of [the fix for hung reads](stalled-read-keeps-leadership.md), which had caused it.

**Symptom.** With 600 ms per disk read on every broker, workers drained 16 messages of a backlog in 60 s, against about 1,400 before that fix.

**Cause.** A loop transferred its leaderships whenever a batch of reads was 5 s old, although batches kept completing. The next leader repeated the reads, and the
former one still ran those that were waiting.

**Fix.** A read that completes after 1 s or more starts a grace period of twice its duration, at most 60 s, in which no read of that broker counts as stalled.
The end of a leadership drops its waiting reads. Three such runs drained 705 to 1,341 messages.

**Rejected.** The time since any read completed: cache hits would mask a hung disk, and a single slow batch can take over 5 s.

**Cost.** A hang that follows a long read is detected up to 60 s later. A broker whose reads alone were slow kept its leaderships, until [a later fix](slow-reads-keep-leadership.md).

**Limit.** Until a broker's first long read completes, it looks hung, so leaderships move at first: for about 15 s in those runs.

**Tests.** `SlowReadTest`, `ReadStallDetectorTest`, `ReadBatcherTest.cancellationDropsOnlyTheReadsOfOneHandler`.
