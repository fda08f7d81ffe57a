# `--key=-high` was invalid usage

**Found by** a model tester. `tiller send q --key=-high body` exited with `Expected parameter for option '--key'`.

**Cause.** Picocli refuses a value that resembles a known option, here `-h`, even after `=`.

**Fix.** `AttachedValueParser` escapes such a value of `--key` before that check, and restores it afterwards.

**Rejected.** With `allowOptionsAsOptionParameters`, `--key $EMPTY --json` would send with the key `--json`.

**Cost.** None known. Other options still refuse such values.

**Test.** `CommandResultTest.keyThatResemblesAnOptionIsAcceptedAfterAnEqualsSign`
