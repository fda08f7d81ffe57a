# A TTL or a redrive of ten messages rewrote a whole tail

**Found by** a model tester, who set a TTL on a backlog that had filled a volume of 400 MiB. The free space fell to nothing, and no purge worked again, even after a restart.
A redrive of ten messages did the same, and timed out on a tail of four million.

**Cause.** Both walk key rows, so both first had every message of the tail admitted. That wrote a key row for each, which nothing paced or counted.

**Fix.** They ask for one page of the tail, and remove its messages at once. The sweep stops at the first message that has not expired or has no room in its dead-letter queue.
Key rows count towards the pace of a full disk, and admission for a split stops at half of the reserve.

| Option | Assessment |
|---|---|
| Delete expired messages directly from the tail | It would be a second implementation of holds, timers, dead letters and their order. A key that is emptied in the batch that admitted it gets no row either. |
| Redrive the tail's pages with the old cursor | The cursor no longer has every moved key behind it. After a split, the second part chose a new cutoff, and moved a returned message again. The cursor now carries the end of the shard that chose the cutoff, which needs feature level 5. |

**Limit.** A tail is a list that is trimmed only at its start. Removing a message whose own TTL has passed therefore still admits all earlier messages of its partition. That now waits while the disk is full.

**Cost.** On a full disk, a tail expires at the rate at which it could be consumed.

**Tests.** In `TailTest`: `expiryNeverHasKeyRowsForMoreThanAFewPagesOfTheTail`, `messageWithAShortTtlGivesEarlierOnesNoKeyRowsWhileTheDiskIsFull`,
`stepOfARedriveAdmitsOnlyTheMessagesThatItMoves` and `redriveOfATailMovesNoMessageThatReturnsAfterASplit`.

## Why the limit needs a new format

At feature level 5, a partition records only a cursor and a count, and a list's rows cannot be changed or deleted in its middle. A leader of release 0.5.0 admits every row after the cursor.

| Option | Fault |
|---|---|
| Remove the message in place, and record its position in a new field | That leader ignores the field and expires the message again: a second dead letter, and a wrong count. |
| Append the earlier messages to the tail again | Between two batches, a key's older messages are behind its newer ones, which a new leader would deliver first. |
| Keep messages with their own TTL out of tails | An append reads nothing, so it cannot know whether an earlier message of the key waits. |
| Leave the message until it reaches the front | Its dead letter and its count could be late without a bound. |

The first is right once a feature level excludes such leaders. None was built.
