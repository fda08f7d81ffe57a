# A recovery lost messages on disks that were mounted without their journals

**Found by** a model tester. Three brokers lost power, and their ext4 disks were attached read-only, which needs `noload` while the journal is dirty.
`cluster recover` said that nothing was lost, and dropped 1,000 of 1,010 saved messages.

**Cause.** Only the journal records that the log's newest blocks were written. Without it they read as zeros, like the end of the log, on all replicas alike. The manual recommended read-only mounts without a condition.

**Fix.** `StoppedDirectory` refuses a log or checkpoint store whose mount has `norecovery` or `nologreplay` in `/proc/self/mountinfo`, and says how to replay the journal.

**Rejected.** Listing every queue instead: the disks still have the messages, so no loss need be accepted. Reading the superblock to admit a clean file system: it needs the device, and a parser for each type.

**Cost.** A clean file system with that option is refused too. Mount it with plain `ro`.

**What remains.** Files that were copied from such a mount look like an older copy of the disk, which no directory can show. Only ext4 was tried; the options of XFS and Btrfs are tested as text.

**Test.** `StoppedDirectoryTest.mountWithoutItsJournalIsRefused`.
