# Last attempts waited a whole lease on an idle queue

**Found by** the `features` tester, a model.

**Symptom.** After 1,000 leases had expired, about 400 keys stayed in a backoff of 10 minutes while both workers were idle.

**Cause.** Only 256 keys wait in memory for an isolated attempt. Each further one backed off for the duration of the current holder's
lease, and nothing ended that when the holder committed.

**Fix.** The backoffs end one after another, 250 per second, from 500 ms on. One short backoff for all was rejected, because every waiting
key would be read and rewritten in each period.

**Cost.** While more than 256 keys of a queue wait on a shard that has consumers, up to 250 key rows per second are rewritten.

The backoffs stay if `max_attempts` is raised. In the queue module's harness, 1,000, 4,000 and 16,000 keys then drained in 3, 15 and 63 s.
An upper limit on the backoff was rejected for the reason above: the rewrites would grow with the square of the backlog.

**Test.** `IsolationBacklogTest`.
