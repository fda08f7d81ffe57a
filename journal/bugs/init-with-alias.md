# A refused `cluster init` blocked the correct one

**Found by** a model tester. The fix for [concurrent inits](concurrent-inits.md) had caused it.

**Symptom.** An init that named a broker by an alias was refused. Every init with the advertised addresses then ended with `OUTCOME_UNKNOWN`.

**Cause.** All brokers remembered the alias as the arbiter of another attempt. Each later attempt cancelled that one, and thereby itself.

**Fix.** Only the other brokers learn the arbiter's address, and only once it has proved to be the advertised one.

**Cost.** None.

**Test.** `BootstrapTest.initThatNamesAnAliasDoesNotBlockTheCorrectOne`
