# A split inside a busy partition was refused for as long as messages arrived

**Found by** reading the code, after a model tester had seen an overloaded shard of 1 GB refuse about 20 splits. That run recorded no reason, so it may have had another cause.

**Cause.** A split first copies a divided partition of a tail to message rows. It copied one read, at most 1 MiB, per commit, and new messages joined the partition until it was empty.
With slow commits, more than that arrives during each. The copying then went on, and the partition grew.

**Fix.** Copies that only make up for arrivals do not count towards that pace, up to 16 MiB per commit. A full disk keeps its pace.

**Rejected.** Pausing the sends would stop the queue for the time that its whole backlog takes to copy.

**Cost.** Until the partition is empty, all that joins it is written twice. The backlog itself still moves at one read per commit, so 1 GB takes at least 1,000 commits.

**Test.** `TailSplitTest`.
