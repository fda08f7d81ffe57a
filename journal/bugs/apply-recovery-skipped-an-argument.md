# `apply-recovery` skipped an argument without a data directory

**Found by** a model tester. One of three arguments was the mount point of an unmounted volume. The command succeeded, and that broker stayed in the old cluster.

**Cause.** The search failed only if no argument at all had a data directory.

**Fix.** It checks each argument before it changes anything. `recover` still accepts an empty one, since it names every broker that has no directory.

**Cost.** The empty directory of a lost broker must be left out.

**Test.** `StoppedDirectoryTest.installerRefusesAnArgumentWithoutADataDirectory`.
