# A test missed late renewals of Python's renewal process

**Found by** a model tester, with mutations. [The test of busy handlers](test-counted-on-a-fair-interpreter-lock.md) passed when the child's first renewal, or some later ones, came after the lease's expiry.

**Cause.** It waits for ten timely renewals and ignores late ones, since a stall of the machine causes those too. The test on a stopped clock covered only what the parent writes.

**Fix.** Two tests in `test_contention.py` cover the child on a simulated clock. The client is unchanged.

| Test | Fails if |
|---|---|
| `test_adopted_leases_are_renewed_when_due_and_after_each_third` | The first renewal is 2 s late, or those in odd seconds are 1 s late |
| `test_renewal_process_keeps_each_lease_until_the_heartbeat_timeout` | The child drops its leases after 3 s |
