# A move task was reported as cancelled while it moved messages

**Found by** a model tester, by reading. It was then shown at the controller.

**Cause.** A repeated `StartMessageMoveTask` passes the task to its own gateway. If the task was `CANCELLING`, that gateway reported `CANCELLED` at once, while the first could be in a step.

**Fix.** A start does not take over a task that is being cancelled.

**Cost.** If the first gateway is gone, such a task ends as `FAILED` after 60 s, as it does without the repetition.

**Remaining.** A cancellation that follows a takeover within one step, at most 6 s, can still be reported before the earlier runner has stopped.

**Test.** `SqsCatalogTest.repeatedStartDoesNotTakeOverACancelledTask`.
