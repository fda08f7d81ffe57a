# A Python or TypeScript worker did not fail over for a commit

Found by the `http` tester, a model.

## Symptom

A closing worker retried a commit for over 60 s on a broker that was cut off, although two others served the key.

## Cause

The client changed its broker only when a whole request failed, and a batch of commits answers 200 with an error per commit.

## Fix

A retriable error of any result in a batch selects the next broker, as does `OVERLOADED`.

## Cost

While a shard is unavailable, a client changes its broker more often.

## Test

The tests of a commit's failover in `test_worker.py` and `worker.test.js`.
