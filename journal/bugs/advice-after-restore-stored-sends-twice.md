# After a restore, the documented steps stored sends twice

**Found by** model testers, who did what the manual and the errors said.

## A named producer

Its open with the previous epoch said "reset the producer". The reset to its first unconfirmed sequence said "delete it first". It then resent three messages that the cluster had.

**Cause.** A restored name got the advice for a deleted one, although its row has the right sequence. Two pages of the manual agreed with the errors, and one did not.

**Fix.** The restore records the name's earlier first epoch in `first_epoch_before_restore`. An open with such an epoch, and any reset to a stored sequence, is told to open without an epoch and
resend from the stored sequence. `docs/backup.md` has that procedure, and the other pages link to it.

Accepting the old epoch would be simpler, but a producer that has deleted its confirmed rows must learn that its sequence fell.

## An anonymous producer

`SESSION_EXPIRED` had a `min_idle_ms` of an hour, 12 s after the send was stored, so the documented rule called a resend safe.

**Cause.** The restore deleted the sessions without recording their last use, as the trimmer does.

**Fix.** It records the time of the restore.

**Cost.** One field in the rows of restored names. It only selects an error text, so a broker that ignores it behaves as before.

**Tests.** `RestoredProducerTest`.
