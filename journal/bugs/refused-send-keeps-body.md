# Refused HTTP sends kept their bodies until the broker ran out of memory

**Found by** the `guards` tester, a model.

**Symptom.** With the controller down, two clients repeated a send of 30 MB that named an invalid queue and an uncached one. After 16 to 57
refusals the broker exited with `OutOfMemoryError`.

**Cause.** The operation failed at its first refused lookup, and the gateway released its memory. The other lookup waited 8 s for the
controller, and its listener still kept all messages.

**Fix.** `Operation.resolveQueues` checks all names before it starts a lookup, and reports any other failure once all lookups have finished.
Only dropping the listeners would have left thousands of pending lookups of each request uncounted. Commits with outputs share the method.

**Cost.** A refusal for one queue waits for the lookups of the request's other queues, at most for the request timeout.

**Test.** `PendingLookupTest`
