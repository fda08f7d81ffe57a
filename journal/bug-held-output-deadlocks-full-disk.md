# On a full disk, held outputs deferred the rest of their own commit

**Found by** a model tester.

**Symptom.** A commit with 30 outputs of 4 KB got `OUTCOME_UNKNOWN`. Of those, 17 were stored and never delivered, and the pipeline stopped.

**Cause.** The source divided the commit at 64 KiB. The first part used the queue's allowance, which only consumption returns, and its hold
prevented consumption until the rest was stored. Two sources with outputs for the same two queues blocked each other in the same way.

**Fix.** The destination knows the held bytes of each commit and queue. It never defers the rest of such a commit, and does not count them
against another source. They still count against later commits of their own source, or its whole backlog would enter the full disk.
During a deferral, a transfer ends with the first commit that it holds, so that no later commit is deferred with it.

**What remains.** Nothing is lost in these cases, and they end when disk space is freed.

- Two sources still block each other if each has stored two or more incomplete commits and their outputs share an ordering key. The first ones complete, but
  their outputs are then behind held ones. Not counting those would leave the growth without a bound.
- They also block each other once the shard has used its 4 MiB, or the other sources' held outputs exceed that.
- A commit with outputs for a stopped and a consumed queue uses the latter's allowance for its source until the former has space.

**Cost.** A queue can take one allowance and one transfer of held outputs per source, until the shard has 4 MiB of them, and then the rest of those commits.
During a deferral, each commit with several destinations takes its own round trip. Speed was not measured.

**Tests.** In `DeferredTransferTest`: `dividedCommitIsCompletedButTheNextOneIsDeferred` and `heldOutputsOfTwoSourcesDoNotDeferEachOther`.
`outputsBehindHeldOnesOfTwoSourcesDoNotDeferEachOther` is expected to fail.
