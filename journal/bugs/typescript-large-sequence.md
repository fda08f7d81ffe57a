# TypeScript lost messages above sequence 2^53

Found by the `http` tester, a model.

## Symptom

After a name was reset to a timestamp in nanoseconds, 20 sends were reported saved and one was stored.

## Cause

The sequence was a JavaScript number, to which adding 1 had no effect. The shard took each later send for a duplicate.

## Fix

An open whose epoch or next sequence is not a safe integer rejects with a `RangeError`, and a send that would pass the limit gets
`INVALID_REQUEST`. Java and Python have exact integers.

## Rejected

A `bigint` would change the type of the documented `initialSequence`.

## Cost

TypeScript cannot use such a name. The refused open has already fenced the previous holder.

## Test

The first two tests of `producer.test.js`.
