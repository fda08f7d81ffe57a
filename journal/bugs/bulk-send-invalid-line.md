# A bulk send stored part of the line that it called invalid

**Found by** the `features` tester, a model. From a pipe, a line with one brace too many was stored and then reported as invalid, so resuming from it repeated the message.

**Cause.** `MessageReader` returned a message at its closing brace, before it had read the rest of the line.

**Fix.** The reader passes a message on only when the parser has left its line without finding another token.

**Rejected.** Looking one token ahead would hold each message of a slow pipe until the next line arrives. Splitting the input into lines first would need
its own detection of UTF-16 and a limit on a line's length. The reader instead checks the parser's line before each read of the input.

**Cost.** Two objects on one line, which used to be two messages, are now an error.

**Tests.** `MessageReaderTest.lineWithTextAfterItsObjectYieldsNoMessage` and `finishedLineDoesNotWaitForTheNextOne`.
