# A dead letter that failed again lost its source

**Found by** the `features` tester, a model.

**Symptom.** A message failed in `orders`, and again in its dead-letter queue. After a redrive back to that queue, the next redrive refused
it: it had no recorded source.

**Cause.** A message recorded only its last source, and a redrive erased that.

**Fix.** A message keeps up to 16 earlier sources. A redrive to the queue in which it last failed restores the previous source and its
header. The headers with the earlier attempts and error are not restored.

**Cost.** One new field in transfers and in the message row.

**Test.** `DeadLetterChainTest`.
