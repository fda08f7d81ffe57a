# A retried move task ended as COMPLETED with messages left behind

**Found by** a tester (a model), whose proxy lost the reply of `StartMessageMoveTask`.

**Symptom.** The task was `COMPLETED`, and a message without a source was still in the dead-letter queue. Without the retry, it was `FAILED`.

**Cause.** A retry hands the task to a new runner, which continues from the recorded cursor. The count of skipped messages was only in the
old runner's memory.

**Fix.** From feature level 5, each report stores that count with the cursor. The reason is not stored, so a new runner gives a general one.

**Rejected.** Restarting from the beginning needs no new field, but would also move the messages that have failed again since the start.

**Cost.** One field in the task's record.

**Test.** `MoveTaskTest.repeatedStartKeepsTheCountOfMessagesLeftBehind`.
