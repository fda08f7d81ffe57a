# The fault `corrupt-shards` damaged two replicas of one shard

**Found by** a model that repeated seed 12 of `chaos-small`.

**Symptom.** The fault reported flips in shards 1, 9 and 3. Shard 8 then had no leader for 180 s, and the run failed.

**Cause.** The test was wrong. The records that failed their checksums belonged to shards 8, 8 and 6, so shard 8 had two empty replicas and waited,
as documented. The fault searched the log for bytes that resemble an inserted key, and other bytes of any shard's entry can match.

**Fix.** It parses the log's batches and records, and selects a record by its shard ID. It flips a bit in the entry's body, as before.

**Test.** `WalSegmentsTest`, which replaces the test of the search.
