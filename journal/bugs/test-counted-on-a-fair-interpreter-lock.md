# A test counted on a fair interpreter lock

CI found it: `test_busy_handlers_delay_the_start_of_others` saw 29 of 64 busy handlers start, and allowed 4 to 24.

## Cause

A Python worker starts four more handlers whenever a probe, five acquisitions of the interpreter lock, takes under a fortieth of the lease. The lock is not fair, so the
probe is a random sample. Beside 24 busy threads on four cores, its median was 501 ms, but 3 of 18 probes took under the limit of 100 ms, and the fastest 26 ms.
The count after a fixed time therefore has no upper bound. The worker needs none: it publishes the leases to its renewal process before any handler starts.

Two other tests of the file had the same fault. One allowed no gap of 0.6 s between renewals for 5 s, which any stall of the machine breaks. Its twin without a renewal
process was expected to fail, and a run of luck with the lock would have made it pass.

## Fix

| Claim | Test in `test_contention.py` |
|---|---|
| Busy handlers delay others | The probe reads a simulated clock. Exactly 4 handlers start, and all 64 once they are idle. |
| The real probe notices busy threads | It waits for one slow probe. |
| The renewal process keeps short leases | A handler never releases the lock, so every renewal is the child's. Without the child there is none. |
| The child takes over in time | On a stopped clock, it is told to renew each lease at half its duration. |

A wider range was rejected, since 38 handlers had started in the same time without any probe. The client is unchanged.

## The other tests

- The Python and TypeScript suites ran three at a time on one core, and were stopped at random for up to 1.6 s. A few tests that allowed only 1 s now stop the client's clock or lengthen its delay.
- `system-tests` ran 32 classes at once on 32 cores, with about three brokers each, and 18 tests missed timeouts at a load average of 260. It now runs 10.
- `OutageFloodTest` is unchanged. It passed on four cores beside two busy loops, and failed twice beside eight. In the run whose logs were kept, the host withheld about 85% of the
  brokers' cores, and the controller's shard kept changing its leader, with its third replica paused, until the flood ended. No other class of its module runs beside it.
