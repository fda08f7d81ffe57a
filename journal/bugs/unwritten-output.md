# Commands exited with 0 although their output was not written

**Found by** the `features` tester, a model, with five commands redirected to `/dev/full`.

**Cause.** Java's print streams only record a failure, and just two commands asked for it.

**Fix.** `Tiller.executeCommand` checks standard output after every command. Its error says that the command has run, since a send or deletion has had its effect by then.

**Cost.** A command whose reader closes the pipe early, such as `head`, exits with 1.

**Test.** `CommandResultTest.commandFailsIfItsOutputIsNotWritten`.
