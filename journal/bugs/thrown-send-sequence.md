# A Java named producer continued after a send that threw

Found by the `java` tester, a model.

## Symptom

Of rows 1 to 5, the send of row 3 threw, for a null header value or an interceptor's `Error`. Row 4 was saved with sequence 3, and after the
documented recovery the queue held 1, 2, 4, 5 and 5.

## Cause

`AbstractProducer` stopped the producer only for a `TillerException`.

## Fix

It stops for every `Throwable`, and for a send that is refused because it mixes the two kinds of numbering. A null header is refused with
`INVALID_REQUEST`. Python and TypeScript already stopped, unless formatting the exception threw; they now format it safely.

The `check-clients` tester, a model, found that the first fix missed `send(queue, key, body)`, which threw for a null body before it reached that code.

## Rejected

Refusing the null in `Message.withHeaders` would throw before the producer sees the call, so an application that continues would still skip
the row.

## Cost

None.

## Test

`FailedSendTest`, and the tests of an unprintable exception in `test_producer.py` and `producer.test.js`.
