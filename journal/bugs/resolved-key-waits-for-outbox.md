# A retried or discarded key was not delivered while the outbox was full

**Found by** a model tester, who read the code. It was reproduced in a unit test only.

**Symptom.** A key's dead letter waited for outbox memory. After a retry or a discard, the key got no delivery until the outbox had drained.

**Cause.** `DeadLetterMover` checked the outbox before it checked whether the suspended key was still parked.

**Fix.** Only a parked key waits. Any other resumes at the next tick.

**Test.** `KeyResolutionTest.resolvedKeyDoesNotWaitForAFullOutbox`.
