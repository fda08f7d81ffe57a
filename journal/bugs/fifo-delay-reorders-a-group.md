# A FIFO queue with DelaySeconds reordered its groups

**Found by** a model tester: after the delay was lowered, and at a change between leaders whose clocks differed by 100 ms.

**Cause.** The queue's delay became each message's own, and delayed messages join their keys in the order of their due times. AWS's guide says that a FIFO queue's delay is retroactive, which keeps the order.

| Option | Assessment |
|---|---|
| Join the key at once, and hide the head until it is old enough | It is retroactive, but every grant, tail and count would have to know the delay. |
| The last due time of each group | One more read for every FIFO send, and rows to trim. |
| The last due time of each queue and shard | Chosen. It is one number in a row that the send writes anyway. |

**Fix.** From feature level 5, a FIFO message is due no earlier than the previous one while that may still wait. That includes a message without a delay. A split copies the number.

**Cost.** A lowered delay applies to new messages of any group only once the older ones are due, so after at most the old delay. A leader whose clock was ahead extends that wait by its error.
After the delay is removed, sends take the slower path of delayed messages until none waits at some moment. Messages that were sent before the finalization can still be overtaken.

**Tests.** `SqsSemanticsTest`: `fifoMessageStaysBehindOneWithALongerDelay` and `fifoMessageStaysBehindOneOfALeaderWithAFasterClock`.
