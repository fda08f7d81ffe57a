# A move task was reported as cancelled while it moved messages

**Found by** a model tester, by reading. It was then shown at the controller.

**Cause.** A repeated `StartMessageMoveTask` passes the task to its own gateway. If the task was `CANCELLING`, that gateway reported `CANCELLED` at once, while the first could be in a step.

**Fix.** A start does not take over a task that is being cancelled.

**Cost.** If the first gateway is gone, such a task ends as `FAILED` after 60 s, as it does without the repetition.

**Test.** `SqsCatalogTest.repeatedStartDoesNotTakeOverACancelledTask`.

## A cancellation after the takeover, or after a timeout

A model found two more ways by reading. A cancellation that followed a takeover was reported by the new runner while the earlier one was in a step.
A single runner also reported it after a step that had timed out, whose request could still reach its shard.

**Fix.** A runner's first step moves nothing and only obtains a cursor. Once that is recorded, no start takes the task over, so only one runner ever moves messages.
Before it reports a cancellation, it repeats a request whose outcome is unknown, with a limit of one message. The shard's receipt then covers every copy.

**Rejected.** Holding `CANCELLING` for one step's timeout after a takeover fails if the earlier gateway is paused.

**Cost.** One more write to the controller per task. If a gateway dies between that write and its reply to the start, the retry no longer continues the task, which is `FAILED` after 60 s.
A cancellation during a long outage of the source's shard can end as `FAILED`. No field is new.

**Tests.** `SqsCatalogTest.cancellationAfterARepeatedStartWaitsForTheRunnerThatMovesMessages` and `MoveTaskRunnerTest`.
