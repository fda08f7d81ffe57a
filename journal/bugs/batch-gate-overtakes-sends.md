# Later commits overtook a producer's sends at a full batch

**Found by** reading `BatchGate`. A model tester had seen sends of 40 and 53 s with batches of 1 KiB, under faults and load. Its history was not kept, so
their cause is unknown.

**Symptom.** In a unit test, 5 of a producer's 8 sends were stored after 40 commits that had arrived later.

**Cause.** A send reaches the gate only after its producer's previous send has run, and then joined the end of the queue. With a constant backlog of commits,
each pipelined send waited for that whole backlog again. So did the transfers of one source and the commits of one key.

**Fix.** The gate orders its waiters by the creation of their operations.

**Cost.** A counter and 8 bytes per operation, and a heap instead of a deque. Requests that run at once are not affected.

**Test.** `BatchSizeTest.sendsOfOneProducerAreNotOvertakenByLaterCommits`
