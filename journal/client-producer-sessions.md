# Producer sessions in the client

## Problem

A producer pipelines batches with consecutive sequences. Any batch can be refused, go unanswered or time out, and its shard
can split meanwhile. The client must never report a failure for a message that is later stored, never give one sequence to
two messages, and never let a message overtake an earlier one of its key.

## Decisions

The options in this table were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When a send gets its sequence | When it enters a batch. Trailing batches whose every attempt was refused give their sequences back. | At the call: a send that times out without ever being written would leave a gap, or be sent after its failure was reported. |
| A timeout of an unanswered batch | Report `OUTCOME_UNKNOWN` and keep retrying the batch. Its memory stays reserved. | Open a new session: the old request can still arrive, after its successors. |
| A final refusal behind an unanswered attempt | An anonymous producer deletes the session, waits for that, and opens another. A named producer with automatic sequences fails from then on. | Reuse the refused sequences: if the delayed attempt is stored, a different message is answered "duplicate" and lost. |
| Sessions of an anonymous producer | One per destination shard, from the first send. | Forward through one home until traffic justifies another session: it needs a threshold and a second reason to drain, and writes those payloads twice. The price is one round trip before the first send to each shard. |
| Draining after a split | The new shard's session waits until the parent's session has resolved everything submitted earlier. | Tracking single keys: a map update per send, for a rare event. |
| A refused batch with several queues | Batch its messages again by queue, so that only the forbidden queue fails. | Always one queue per batch: a producer that alternates queues would not batch. |
| A named producer's failed send | Stop: later sends fail with `SESSION_EXPIRED`, the code that already meant "open it again". | Consume the sequence with an empty record: resuming would skip the row, and its resend would be a false "duplicate". |
| Detecting a deleted name | The open carries a previous epoch, and the row has its first epoch. A new name starts above the shard's highest deleted epoch. | A tombstone per name: deletion would then free nothing. |
| Resetting a name that has stored messages | Refuse it. | Allow it: a late copy of an HTTP reset would rewind the sequence. |
| The clock of session retention | A count of the leaders' ticks. | The wall clock: one jump expired every session. The shard clock: it follows the monotonic clock, which also jumps when a machine is suspended. |
| A refused row in the outbox relay | A notice takes its sequence. | Renumber its successors: a backup from before that would give a used sequence to another row. |

## Wrong guesses

Giving sequences back is harmless only while nobody reads a meaning into them. A named producer's application resumes from the next
sequence as a row number. After an outage of 1.25 send timeouts, that lost 52 of 300 rows and stored 52 twice.

At first a shard skipped a message whose queue was deleted and consumed its sequence, to keep the pipeline moving. Reading
that code showed a way to lose a message: the queue is created again, the application resends the refused sequence, and the
answer is "duplicate" for a message that was never stored. The shard now refuses the batch and consumes nothing.

The client also refused a send or commit by itself if a destination's name had no queue. An independent check deleted the queue
between a stored request and its retry, and got `QUEUE_NOT_FOUND` for something that had taken effect. The client now sends a
reserved queue ID, and the shard checks for a duplicate first.

After a failure, one batch probes the shard. I assumed that one success could then reopen all 64 batches. Under overload,
most bytes were then sent and refused again. `OVERLOADED` now halves the window, which grows by one per window of successes.
By itself, that raised the commit rate under overload by 14% (`send-throttling.md`).

## Measurements

One client on 8 cores; three brokers on 12 other cores with data on tmpfs; 2,500-byte bodies over 16 queues. Each row is three
short runs after one warm-up, with a profiler attached and other jobs on the host, so they show the client's cost and not the
cluster's sustained rate.

| Work | Count per run | Per second | I/O thread CPU each |
|---|---|---|---|
| Sends from one thread and one producer | 100,000 | 153,000-168,000 | 2.9-4.0 µs |
| Open a producer, send once, close; 2,000 at a time | 20,000 | 88,000-125,000 | 7.8-10.9 µs |

Most of a send's time on the I/O thread is encoding and the socket write, so the bookkeeping was left as it is.
