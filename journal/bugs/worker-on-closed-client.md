# A worker on a closed Java client stayed CONNECTING

Found by the `clients` tester, a model.

## Symptom

A worker that was started after its client had closed reported no error and never changed its state.

## Cause

The builder ignored that the stopped I/O thread had refused its task.

## Fix

The worker is `CLOSED`, and its error listener is called on the starting thread. Python and TypeScript already threw.

## Cost

None.

## Test

`WorkerFaultTest.workerOfAClosedClientIsClosedAndSaysWhy`.
