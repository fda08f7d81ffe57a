# Each repetition of a waiting commit leaked heap

**Found by** the `guards` tester, a model.

**Symptom.** With the shard of its output down, 27 million repetitions of one commit ended the broker with `OutOfMemoryError`.

**Cause.** Each repetition added a waiter to the commit's outbox group. The timeout cleared the waiter's fields, but left it in the list.

**Fix.** A wait that times out removes itself from its list. That is part of the change which made `WaitingReplies` the only way for a
call to wait for another shard.

**Cost.** None measured.

**Test.** `RepeatedCommitMemoryTest`, which counts live objects.
