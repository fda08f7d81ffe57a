# Damage on a half-full volume was not reported

**Found by** a tester (a model), on three brokers with 120 MB of rows on 256 MiB volumes and one flipped bit in a blob file.

**Symptom.** 40 s after the scrub's error, the status was "10 of 10 healthy", `replicas_damaged` was 0, and `/safe-to-stop` passed on
both intact brokers. No message was lost.

**Cause.** The scrub marks only the store. Only the store's copy attributed damage to a shard, and it does not run while it lacks space.

**Fix.** While the copy lacks space, `StoreRepairer` reads the pending rows without copying them, and `StoreCopy` records the ranges
whose last scan failed. A replica that overlaps one reports `damaged`. The status and `StopCheck` now use that flag, and not only the
leader's list of lagging followers. A successful scan or a range deletion clears a range, so the report of a transient read error ends
with the next pass.

**Not changed.** Such a replica is rebuilt only once the copy fits, or once it reads the damage as the leader. Starting the rebuild at
once was rejected by reasoning, and was not built:

- A damaged store frees no space, and a snapshot goes to both stores. Unless the rest of the store then fits, the rebuild takes twice
  the shard's size from a volume that already lacks space, and a full volume refuses sends to all of its shards.
- A shard with damage on all replicas would stop until its leader had written all rows to both stores. It now serves its readable rows.

**Cost.** Only while the copy lacks space: one read of the store at the snapshot rate limit, then passes at the scrub's rate and interval.
With three replicas, `/safe-to-stop` fails on the other two brokers until the repair.

**Tests.** The `...WhileTheCopyLacksSpace` cases of `DamagedStoreTest` cover one to three damaged brokers, an only replica, a transient
error and later damage. `GracefulStopTest` covers the probe and the status.
