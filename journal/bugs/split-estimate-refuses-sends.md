# After a split, an almost empty queue refused sends

**Found by** the `known` and `reports` testers, both models.

**Symptom.** A backlog on one key was split and consumed. With 8 messages and a `max_depth` of 1,000, sends to some keys got `OVERLOADED`.

**Cause.** A split divides a queue's count by key range, wherever the messages are. A part corrected its count only when it had no key at
all, and only in memory.

**Fix.** When a part first checks `max_depth` after a split, `MessageRecount` sums its key rows in the background and follows concurrent
changes. The difference is stored beside the count. Correcting the count itself was rejected: the sum that operators see would be wrong
until every part had finished. Parts that earlier versions split are recounted too.

**Cost.** One new field in the queue row, and one scan of a part's keys after each split, if the queue has a `max_depth`. Until it ends, the
estimate applies.

**Test.** `SplitDepthTest`.
