# A worker stopped for good after one failure to start a thread

Found by the `http` and `java` testers, both models.

## Symptom

After two seconds at a thread limit, a Java or Python worker handled nothing more, reported no error, and renewed its leases, so no other
worker got them.

## Cause

In Java, `HandlerPool` lost a wake permit at each failure, and a run ended only for a `RejectedExecutionException`. In Python the error
ended the receiver, the renewal timer or the commit batcher.

## Fix

- Java's pool returns the permit and refuses the task. Any `Throwable` of an executor returns the message without an attempt and reaches
  `onError`; the slot is free again after 100 ms. The callback thread starts with the client.
- Each Python pool starts one thread with the worker. If another cannot start, the existing ones run its task, the start is repeated after
  each task, and `on_error` is told.

## Cost

Threads that started on demand now start earlier.

## Test

`HandlerPoolTest`, `WorkerFaultTest.errorOfTheExecutorReturnsTheMessageAndIsReported`, and the test of a thread limit in `test_worker.py`.
