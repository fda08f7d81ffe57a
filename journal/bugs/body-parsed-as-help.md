# `send` exited with 0 and sent nothing

**Found by** the `features` tester, a model. `tiller send orders "-high priority"` printed the help and exited with 0.

**Cause.** The parser reads such a body as the clustered option `-h`, and ignores all other errors once help is requested.

**Fix.** In every command, `-h` or `-V` beside another argument is invalid usage, and the error says to put the value after `--`.

**Rejected.** Disabling clustered options leaves a body that is exactly `-h` or `--version`.

**Cost.** `tiller send orders --help` still prints the usage, but exits with 2.

**Test.** `CommandResultTest.bodyThatResemblesTheHelpOptionIsSentOnlyAfterTheDelimiter`.
