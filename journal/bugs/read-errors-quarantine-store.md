# Temporary read errors quarantined intact stores

**Found by** a model tester, in a check of [the fix for unreadable sectors](unreadable-sector-crash-loop.md), which had caused it.

**Symptom.** Reads failed with EIO for 15 s on two of three brokers, while a supervisor restarted them. Both quarantined their intact data and started
empty, so every shard waited for good.

**Cause.** Every failed read counted as damage. That is harmless for rows, which are discarded only once a healthy majority has them. A quarantine, and
the truncation of a log, do not wait for that.

**Fix.** A start that fails because of a read error changes nothing and exits. A block of the log counts as damaged only if it fails seven times, while
126 reads of a block half a segment away succeed in between; if one of those fails, the broker exits. The first fix had two attempts around one such read. A model tester
suspected that intermittent errors pass that, and at an error rate of 10% a test found an intact log corrupt at its 11th start. Independent errors of any rate now pass in fewer than
2 of 10^12 blocks. The price is seven failed reads for each bad block.

**Rejected.** A quarantine after a time limit: any limit is shorter than some outage of network storage.

**The page cache.** With `buffered-wal`, and on file systems other than ext4 and XFS, it could answer the distant reads during an outage. They now always use `O_DIRECT`.
A file system that refuses this flag makes the broker exit at an unreadable block. One that ignores it can still answer from its cache.
A read that ends before the probed byte counts as failed.

**Cost.** A broker with a permanently unreadable sector in a manifest, or in a table file's index or footer, does not start until its disk is replaced.

**Tests.** `DamagedWalTest.temporaryReadErrorsAtTheStartQuarantineNothing`, and `UnreadableBlockTest` for total, intermittent and periodic errors, and for cached blocks.
`LocalFileSystemTest` probes a real file.
