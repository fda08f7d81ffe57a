# `cluster recover` failed on a volume's `lost+found`

**Found by** a model tester. The data directory was the root of an ext4 volume, and the command ran as the broker's user. It ended with `AccessDeniedException`.

**Cause.** To print the directory's age, it visited every entry, including that one, which only root can read.

**Fix.** It visits only `store`. This costs nothing.

**Test.** `StoppedDirectoryTest.modificationTimeNeedsNoOtherEntryOfTheVolume`.
