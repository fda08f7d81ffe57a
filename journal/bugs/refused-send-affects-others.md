# One refused or blocked send made valid sends fail or wait

Found by the `http` and `java` testers, both models.

## Symptom

- Python and TypeScript: with every second message for a missing queue, about 650 of 10,000 valid sends were saved before the timeout. After
  one lost reply, a batch with one refused message failed as a whole with `OUTCOME_UNKNOWN`.
- Java: 49 permitted sends with supplied sequences got the `PERMISSION_DENIED` of the 50th. Without the controller, a send to an unknown
  name blocked those to cached queues. A producer that had filled the buffer blocked another's message of 140,000 bytes for 54 s.

## Cause

- The HTTP clients bisected a refused batch by position, at about two requests per message, and not at all after an unanswered attempt.
- Java failed a batch of supplied sequences as a whole, routed all queues through one FIFO, and limited each producer to 128 KiB of the
  reserve. A sender that waited for the shared buffer also missed the release of its own reserve.

## Fix

- An anonymous Python or TypeScript producer bisects by queue, and `send` checks the limits itself. The [conditional
  close](reused-send-sequence.md) settles an unanswered attempt first.
- Java splits such a batch by queue and keeps its sequences. An anonymous producer has one FIFO per unresolved name, and fails all isolated
  sends of a refused queue at once. Sessions order their barriers by the time of routing, which now differs from that of the call.
- A producer without allocations may take one message of any size from the first half of the reserve, and a waiting sender looks at both
  parts.

## Cost

Not measured. A sender that waits for the shared buffer rejoins the end of its queue after each slice of its wait, of up to 1 s.

## Test

`ConformanceTest.manyRefusedSendsAndALostResponseCostTheValidSendsFewRequests`, `SendIsolationTest`, and the test of a blocked producer in
`ClientThreadsTest`.
