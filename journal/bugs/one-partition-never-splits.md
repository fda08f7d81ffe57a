# A shard whose backlog was one partition of a tail never split by size

**Found by** the `storage` tester, a model.

**Symptom.** A backlog that began at under 1,000 messages per second grew to six times the limit in one shard, which reported every 30 s that no key divides it.

**Cause.** All rows of a partition are stored under its first route key, so the search for the median took them for one key.

**Fix.** If one route key has over four fifths of the bytes, the service is asked for a key. It names the middle of the partition that starts there, and copies that partition to message rows, as for any key inside one.

**Rejected.** Eight partitions for every tail would multiply the reads of slow queues, and end after three splits.

**Cost.** Such a split rewrites the backlog, and waits for that.

**Tests.** `SplitAndMoveTest.serviceChoosesTheKeyIfOneRouteKeyHasTheBytes`, `TailTest.onlyPartitionIsDividedInItsMiddle`
