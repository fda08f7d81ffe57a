# `token rotate --finish` implied a revocation that had not happened

**Found by** a model tester, as a lead, and repeated on real brokers.

**Symptom.** After `--cancel`, `--finish` announced that the older secret would be refused, and ended with the same line as a real revocation. That secret stayed valid. The reverse order did the same to the newer one.

**Cause.** Without a second secret, the request only waits for an earlier revocation. The command did not tell the two cases apart.

**Fix.** It reads the token first, and says whether it revoked a secret or the only one stays valid. It still succeeds, because a repetition after `OUTCOME_UNKNOWN` finds the same single secret. The JSON output is unchanged.

**Cost.** The command lists the tokens.

**Test.** `EverydayCommandsTest.endOfARotationSaysWhetherItRevokedASecret`.
