# `queue apply` deleted messages that its file sent to a dead-letter queue

**Found by** a model tester. A file gave an existing queue a TTL and a dead-letter queue that it declared further down, as the example in the manual does.
All 2,000 waiting messages were deleted, and the command succeeded.

**Cause.** The plan followed the file's order. It wrote the entry without the missing dead-letter queue, and added that after all other queues.
In between, and for good if a step failed, the TTL applied without one.

**Fix.** `QueueWriteOrder` makes each entry one write, and writes a dead-letter queue before its sources. A cycle of new queues starts with one that has default settings.
Two more states in between had the same effect: a former dead-letter queue that got a TTL before its source had left it, and a filter that
was narrowed before the subscription that takes over its messages existed. Such writes now come last.

| Option | Assessment |
|---|---|
| Create all missing queues with defaults, then write the entries | Twice the writes, and a new queue would briefly lack its limits. |
| One request for the whole file | It needs a new request, and a file can have 250,000 entries. |

Two filters that are exchanged cannot both be written first, so they [now change in one write](apply-dropped-messages-between-two-filters.md).

**The first order was incomplete.** A model tester lost 20 of 20 messages with a run that stopped between two of the writes that came last, which kept the file's order. The rule also ignored queues outside the file,
and a queue whose new dead-letter queue deletes. The order now follows from each queue's lifetime along its whole chain, before and after. A test of random files then showed that a cycle must start at a particular queue.

**So was the second.** Another model tester's file gave a queue a TTL, and moved its topic's messages to another queue. The run stopped at the topic, and 20 of 20 messages expired.
Existing queues whose lifetime falls are now written after the topics (`queueGetsItsTtlOnlyAfterItsTopicRoutesMessagesElsewhere`).

**And the third.** A third model tester lost 20 of 20 messages in two ways. Each needs a stopped run, a moved filter, a failed attempt and a dead-letter queue with a TTL:

- The file lowers `max_attempts` and routes the messages away. The order ignores that setting, so the queue is written before the topic.
- The file routes them to a queue that loses such a dead-letter queue but gets a long TTL. That counts as a shorter lifetime, so the whole entry now follows the topic. The last fix caused this case.

All three orders compared lifetimes as single numbers. A lifetime is a range, from a message that fails at once to one that nobody receives, and two ranges can overlap.
Also, one write per entry cannot serve a queue that both gains and loses messages.

**The present rule** gives each queue interim settings that are at least as lenient as the old and the new ones, then changes the topics, and then writes the file's settings.

| Option for the interim settings | Assessment |
|---|---|
| No TTL and no dead-letter queue | Safe in any order. But a stopped run would erase settings that the file omits, and a complete one would park messages meanwhile. |
| Each setting keeps its old or takes its new value | Chosen. Limits take the higher value, and the dead-letter queue is the one whose chain keeps every message longer. |

If neither chain does, and other changes both take messages from the queue and give it some, no such value exists, and the file is refused before any write.
That met 2,467 of the test's 50,000 random files, which change most settings of five queues at once.
The test follows messages with four speeds of failure through every state. It found an error in the first version: a cycle was opened before a member that kept its target had lost its TTL.

**Cost.** The steps are printed in another order, an entry can take two, and some files must be applied in two runs. Each dead-letter queue outside the file is read, and one that the token cannot see counts as keeping its messages.

**Tests.** `QueueApplyTest`: `runThatStopsLeavesNoTtlWithoutItsDeadLetterQueue`, and the tests after it; `QueueWriteOrderTest`.
