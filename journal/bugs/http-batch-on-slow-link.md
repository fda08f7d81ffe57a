# A Python batch never completed on a slow link

Found by the `clients` tester, a model.

## Symptom

Over 1 Mbit/s, 1,905 of 2,000 sends of 2 KB ended as `OUTCOME_UNKNOWN` after 60 s.

## Cause

The upload of a batch of 4 MiB took longer than the 12 s of an attempt, each time. TypeScript had the same limits.

## Fix

Both size a request to take 2 s at the rate of the previous one, from 256 KiB to 4 MiB.

## Rejected

A longer timeout for large requests was not built. It would delay the failover from a paused broker by as much.

## Cost

A burst after a quiet time can take one more request; not measured.

## Test

The tests of a slow link in `test_producer.py` and `producer.test.js`.
