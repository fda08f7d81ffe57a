# A drain and a removal succeeded for a voter

**Found by** a model tester. With one replica, a move started and the controller was cut off before the next heartbeat. The leader promoted the target.
`broker drain` reported that broker as drained, `broker remove` succeeded, and the shard lost its quorum for good.

**Cause.** The drain cancelled the move in the controller's record. A report from before the move matched the cancellation, so the move ended and the
cancellation was never sent.

**Fix.** The targets of a replaced move stay members until the leader confirms the replacement.

| Rule | Case |
|---|---|
| The report carries the replacement's version, which the agent reads before it polls the replica. | The report predates the command. |
| The record holds the highest term that got a command, and is committed before that command is sent. | A deposed leader confirms, or a deposed controller commands a new leader. |
| An agent ignores a command whose target differs from its cache. | The first command arrives after the second. |

**Cost.** One more metadata write for each term of a move. A cancellation takes up to two more heartbeat intervals, and a drain waits for the leader of a cancelled move.

**Limit.** By the code, a broker can still execute a cancelled command if it loses and regains the leadership while that reply is in flight, and learns no newer metadata.
That needs several voters. The planner then replaces the removed member.

**Tests.** `MoveReplanningTest`
