# A legal Python commit exceeded the HTTP limit

Found by the `leads` tester, a model.

## Symptom

A commit with 12 MB of Cyrillic outputs became a request of 36 MB. It got `TOO_LARGE` on every attempt, until its key was parked.

## Cause

`json.dumps` wrote each non-ASCII character as an escape of six bytes. Both clients did the same for control characters.

## Fix

Python writes UTF-8. Both clients switch to Base64 if escapes would add more than a third, so bodies of 16 MiB fit in the 32 MiB of a
request.

## Cost

Not measured.

## Test

`test_text_grows_by_at_most_a_third` in `test_producer.py`, and its equivalent in `producer.test.js`.
