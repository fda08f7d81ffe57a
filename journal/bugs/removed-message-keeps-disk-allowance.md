# On a full disk, a dead letter or a discard left an empty queue out of space

**Found by** a model tester.

**Symptom.** After a message of 120 KB had been dead-lettered or discarded, every commit with an output for its queue got `OVERLOADED`.

**Cause.** Only commits and purges returned a queue's growth allowance.

**Fix.** Dead letters, discards and redrives return it too. Each has already read the message.

**Test.** `KeyResolutionTest.deadLetterOrDiscardReturnsTheAllowanceOfALowDiskReserve`, `RedriveTest.redriveReturnsTheAllowanceOfALowDiskReserve`.
