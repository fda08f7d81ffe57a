# A repeated redrive request moved messages twice

**Found by** the `features` tester, a model. The two cases at the end were in [the redrive's journal](redrive.md).

**Symptom.** A dead-letter queue had 400 messages on two shards. A request was repeated with its cursor, as after a lost reply. The counts
added up to 205, and 195 messages that had failed again were moved twice.

**Cause.** The receipt of a shard's last step has no token for the next shard. Each repetition got a new token and cutoff there.

**Fix.** The client gives a redrive a random ID, which its cursors carry. Each shard stores its first token and cutoff under that ID, and
trims the row with the token's receipt. `max_messages: 0` returns the first cursor without moving anything, so the first move can be repeated
too. A request without a cursor cannot be told from a deliberate new redrive, and stays one.

**Cost.** One row for each redrive and shard, and a field in the cursor.

**Tests.** `RedriveTest.repeatedCursorMovesNothingTwiceInLaterShards`, `HttpLateRequestTest.firstRequestOfARedriveCanBeRepeatedWithItsCursorAndIsAudited`

## Not fixed: the source header of release 0.1.0

That release stored a dead letter as an ordinary new message with three headers, which a sender with the right on the dead-letter queue could
also set. Both rows have the same bytes. Any procedure that returns the real dead letters therefore returns a forged one too. Refusing the header
would only make the operator name the same queue as the target, and would send the other queues' messages of a shared dead-letter queue there
as well. `RedriveTest.forgedSourceHeaderOfFormat1SelectsNoDestination` is expected to fail.
