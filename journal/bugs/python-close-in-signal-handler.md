# Python's close in a signal handler failed the pending sends

Found by the `clients` tester, a model.

## Symptom

In a few percent of shutdowns, `close` in a SIGTERM handler took its whole timeout, and thousands of sends got `UNAVAILABLE` from a healthy
broker.

## Cause

The signal interrupted `send` while it held the lock that the producer's thread needs, and `close` joined that thread.

## Fix

`close` waits on the lock's condition, which releases it. If the interrupted `send` continues afterwards, it fails with `UNAVAILABLE`.

## Cost

None.

## Test

`test_close_in_a_signal_handler_saves_the_pending_sends` in `test_producer.py`.
