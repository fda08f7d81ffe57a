# A shard was listed as healthy while it refused to forward sends

**Found by** a review of the fix for [refused commits](status-hides-refused-commits.md). A producer's shard stayed `HEALTHY` while it refused sends for a shard on a full disk.

**Cause.** Only refused commits were counted.

**Fix.** Such sends are counted in the same way, and the shard is `BLOCKED`. A destination reports a full disk and a reached `max_depth` in the same field, and the latter is no fault.
So a refusal counts only if the queue has no `max_depth`, or the destination has also reported that the queue has used its allowance of the disk reserve.

That missed a queue with a `max_depth` that had not used its allowance. The destination now adds `disk_full` to its refusal.
The earlier rule remains for a destination whose build lacks the field.

**Tests.** `ForwardingStatusTest`, `LeaderStallStatusTest.reportsAServiceThatRefusesForwarding`
