# A slow background scan kept moving leaderships

**Found by** a model tester.

**Symptom.** With 30 ms per read on all brokers, 4,000 states of 2 KB and a new key every 12 s, the leader counts changed 12 and 8 times in two runs of 72 s.
No loss was seen. It was a regression of 28bdac9d.

**Cause.** A page of `AbsentStateDetector`'s scan is 256 sequential reads, or 7.7 s, which `ReadStallDetector` counted as one hung read.
By the tester's reading, the grace period ended before the broker's next scan, and each new leader started the scan again.

**Fix.** A scan reports each row. Once it is 1 s old, a row starts a grace period of 1 s, which also covers the reads that wait for its thread.
The rows of a younger scan do not count, because they may come from the cache of a hung disk. In one more run of the tester's script, the leader counts did not change.

**Cost.** One volatile read per scanned row. A hang beside a long scan is detected only after that scan.

**Tests.** `slowScanThatMakesProgressKeepsTheLeadership` and `scanThatHangsAfterSlowProgressTransfersTheLeadership` in the replication module's `SlowReadTest`.
