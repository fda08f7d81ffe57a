# A retried or discarded key waited for another key's isolated attempt

**Found by** a model tester.

**Symptom.** A key that waited for its isolated attempt was retried, or its message discarded. It was `READY`, but was not delivered
until the running isolated lease of its queue had ended.

**Cause.** The list of waiting keys was examined only while the turn was free.

**Fix.** Each tick resumes the waiting keys that no longer need isolation. That also covers a purge and a higher `max_attempts`.

**Cost.** At most 1,024 checks per tick for a queue with waiting keys.

**Test.** `KeyResolutionTest.resolvedKeyDoesNotWaitForAnotherKeysIsolatedAttempt`.
