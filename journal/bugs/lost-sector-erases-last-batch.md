# A lost sector erased the last saved batch of an only replica

**Found by** the `known` tester, a model. The documents had described the case as a limit.

**Symptom.** One broker saved 20 messages and stopped cleanly. With one sector of that log batch zeroed, it started as ready with no
message, and logged only that it had discarded a torn batch.

**Cause.** A batch with a missing sector and no later batch looks exactly like a write that a power loss interrupted. With several
replicas the restart rule restores it. An only replica trusts its disk.

**Fix.** While a broker holds an only replica, its log reports a batch as durable only once the next batch is synced too. If no record
waits, that batch is a bare header. Every acknowledged record therefore has a successor, and a lost sector in it is corruption: the
broker refuses to start and keeps its files.

**Not chosen.** Writing the empty batch at a clean stop and after 100 ms of idleness costs no latency, but still loses the batch
silently after a crash within that time.

**Replaced.** A larger loss took the successor too, so an [end position in another file](lost-page-erases-last-batch.md) now does its job.

**Cost.** Every write to such a broker waits for two flushes instead of one, and a lone write takes 4 KiB more of the log. Under load,
each batch is the successor of the previous one. Brokers without an only replica are unaffected. A batch may now have no record, which
earlier releases would report as damage.

**Tests.** `DamagedWalTest.onlyReplicaDoesNotStartWithoutASectorOfItsLastCommit` crashes in the millisecond of the acknowledgement.
`WalRecoveryTest` and `WalFuzzTest` cover the log alone.
