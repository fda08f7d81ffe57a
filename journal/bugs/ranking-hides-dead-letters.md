# A split or the upgrade hid a queue from the ranking by dead letters

**Found by** the `leads` and `operator` testers, both models.

**Symptom.** The ranking was empty and marked complete, although a queue had dead letters.

**Cause.** A part of a queue counted only if its row had the flag that a new dead letter sets. After a split only the sum of the parts'
counts is exact, so leaving one out could make it negative. Rows of data format 1 have no flag.

**Fix.** Every part reports its count and its flag, and the client filters after adding them. `_dead-letter`, and every queue that another
names as its dead-letter queue, count without a flag. A queue whose dead letters are all from 0.1.0 is still missed once no queue names it.

**Failed attempt.** A prototype scanned each unflagged queue for the source header, once per leader, and passed `LegacyRankingTest`. A row of 0.1.0 and
a current row without dead letters both lack the flag, so it read the whole backlog of every ordinary queue: 5.1 MB for 5,000 messages of 1 kB.
A shard holds up to 4 GiB. Any sender can also set that header. It was discarded.

**Cost.** One new field in the response.

**Tests.** `DeadLetterRankingScenarioTest`, `QueueIndexTest`. `LegacyRankingTest` checks the limit for data of release 0.1.0, which the changelog states.
