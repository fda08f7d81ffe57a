# An exception of the application ended a client's loop

Found by the `http` and `java` testers, both models.

## Symptom

An exception whose `getMessage` or `repr` threw was never nacked, and kept its slot and its lease. After a Python callback called
`sys.exit`, the producer's later sends never completed.

## Cause

The clients formatted the exception inside their error handling, with nothing around it. A Python future catches only `Exception`.

## Fix

All three clients format and log such exceptions through one function that falls back to the type. Python and TypeScript free a run's slot
and lease after any error. Python catches everything from a callback, and fails all sends if its thread ends anyway.

## Cost

None.

## Test

`WorkerFaultTest.unprintableExceptionIsNacked`, and the tests of unprintable exceptions and exiting callbacks in `client/python/tests` and
`client/typescript/test`.
