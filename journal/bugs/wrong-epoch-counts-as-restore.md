# A request with a wrong epoch disturbed the running producer

**Found by** a model tester. The [fix for restores](restore-loses-new-outputs.md) had caused it.

**Symptom.** Without any restore, one refused send with too high an epoch fenced the name's producer. After a refused open with such a
`previous_epoch`, a valid one could get `SESSION_EXPIRED`.

**Cause.** Any epoch above the stored one counted as evidence of a restore.

**Fix.** Only a send with the signed number of its open is evidence. Any other epoch of an existing name is merely never issued.

**Cost.** After a restore, a lost producer that sends under the bare name no longer fences its predecessor from the copy.

**Tests.** In `RestoredShardTest`: `sendWithAWrongEpochFencesNobody`, `openWithAWrongPreviousEpochExpiresNoValidOne`.
