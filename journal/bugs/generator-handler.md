# A generator handler acknowledged messages without running

Found by the `http` tester, a model.

## Symptom

With an `async def` that has a `yield`, or a `function*` in TypeScript, every message was committed with no output and no error.

## Cause

Calling a generator function runs none of its code. Python checked only for coroutines and synchronous generators, and TypeScript for
nothing.

## Fix

Starting a worker refuses generator functions of both kinds. If a wrapper returns a generator, the message is nacked.

## Cost

None.

## Test

The tests of generators in `test_worker.py` and `worker.test.js`.
