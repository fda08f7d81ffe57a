# A repeated redrive request moved messages twice

**Found by** the `features` tester, a model.

**Symptom.** A dead-letter queue had 400 messages on two shards. A request was repeated with its cursor, as after a lost reply. The counts
added up to 205, and 195 messages that had failed again were moved twice.

**Cause.** The receipt of a shard's last step has no token for the next shard. Each repetition got a new token and cutoff there.

**Fix.** The client gives a redrive a random ID, which its cursors carry. Each shard stores its first token and cutoff under that ID, and
trims the row with the token's receipt. `max_messages: 0` returns the first cursor without moving anything, so the first move can be repeated
too. A request without a cursor cannot be told from a deliberate new redrive, and stays one.

**Cost.** One row for each redrive and shard, and a field in the cursor.

**Tests.** `RedriveTest.repeatedCursorMovesNothingTwiceInLaterShards`, `HttpLateRequestTest.firstRequestOfARedriveCanBeRepeatedWithItsCursorAndIsAudited`

## An outdated refusal

Another model tester found that a request with a cursor, which had only skipped keys, got its refusal as an HTTP error. Such an error means that the
request can be repeated, but the repetition got the stored refusal although its cause was gone. Without a receipt, a late copy could move messages that
nobody counts. So the reply is now a result with `skipped_count` and `error` (`HttpRedriveTest.skipThatUsesUpACursorIsNoRefusal`).
