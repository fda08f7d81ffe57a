# The printed continuation of a recovery omitted `--replicas`

**Found by** a model tester. After an interrupted `cluster recover --replicas 5`, the printed `cluster init` always failed with `CONFLICT`.

**Cause.** The replica count is part of the fingerprint that lets an init continue.

**Fix.** The printed command has the option if it was given.

**Test.** `RecoverCommandRun.recoverCluster` checks it in every test that recovers on empty brokers.
