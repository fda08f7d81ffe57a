# A page of due messages overfilled a batch

**Found by** the simulator, in seed 2005300: an entry had 7,669 bytes, with a batch size of 512.

**Cause.** `DueMessageMover` passed the `BatchGate` once and then stored a whole page, here 60 messages.

**Fix.** It stops when the batch is full, and passes the gate again with the rest.

**A wrong turn.** The check was blamed first. An allowance of 512 bytes per row raised its limit sixfold, and was reverted after another model's review.

**Test.** `DueMessageBatchTest`
