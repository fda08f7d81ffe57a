# The process of an open TypeScript worker exited

Found by the `http` tester, a model.

## Symptom

While every handler waited for an unreferenced timer, Node.js exited with status 0 and left the messages leased.

## Cause

A worker without a free slot has no request in flight, and its renewal timers are unreferenced.

## Fix

A worker holds a referenced timer until it is closed. Java and Python document that their threads are daemons.

## Cost

None.

## Test

"a worker keeps the process alive until it is closed" in `worker.test.js`.
