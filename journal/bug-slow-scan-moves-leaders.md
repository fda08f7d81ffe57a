# A slow background scan keeps moving leaderships

**Found by** a model tester. **Still open.**

**Symptom.** With 30 ms per read on all brokers, 4,000 states of 2 KB and a new key every 12 s, the leader counts changed 12 and 8 times in two runs of 72 s.
No loss was seen. It is a regression of 28bdac9d.

**Cause.** A page of `AbsentStateDetector`'s scan is 256 sequential reads, or 7.7 s, which `ReadStallDetector` counts as one hung read.
By the tester's reading, the grace period ends before the broker's next scan, and each new leader starts the scan again.

**Possible fix.** End a page after a time limit, or record progress per row. Neither was attempted, for lack of time.

**Test.** The replication module's `SlowReadTest.slowScanThatMakesProgressKeepsTheLeadership`, which is expected to fail. It shows one transfer, not their repetition.
