# A message vanished if its queue was deleted during a read

**Found by** the `leads` tester, a model, by stalling disk reads.

**Symptom.** A commit succeeded 2.5 s after the queue of its output had been deleted, and the output was not in `_dead-letter`. A redrive
lost a dead letter in the same way.

**Cause.** `TransferReceiver`, `RedriveMover` and `DeadLetterMover` checked for the deletion, waited for the destination key's row, and
stored the message without another check.

**Fix.** Each checks again in the operation's body. A transfer is refused, and its repetition is redirected: redirecting in the body could
need another read. A redrive and a dead-letter move leave the message where it is. Two siblings were found by reading:
- A state read whose queue was deleted meanwhile could report "no state". It now gets `QUEUE_NOT_FOUND`.
- A send, commit, nack, renewal, or open or deletion of a producer that had waited ran although its token had been revoked. It is now refused.

**Cost.** None measured.

**Test.** `SlowReadTest`.
