# A send was retried for twice its timeout

Found by the `http` tester, a model.

## Symptom

With a `send_timeout` of 30 s, a Python or TypeScript send failed after 58 s when its session took 26 s to open.

## Cause

Closing the old session, opening a new one and sending each got the whole timeout.

## Fix

They share one deadline. A step that starts after it makes one attempt, which ends at most 12 s after the deadline. Java already had one
deadline per send.

## Cost

None.

## Test

`test_open_and_send_share_the_send_timeout` in `test_producer.py`, and its equivalent in `producer.test.js`.
