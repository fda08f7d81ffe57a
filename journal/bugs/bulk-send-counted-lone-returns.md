# `send --jsonl` named the wrong line to resume from

**Found by** a model tester. With line ends of CR CR LF, the error for line 300 named line 599, so `tail -n +599` skipped 299 messages.

**Cause.** The JSON parser counts a lone carriage return as a line.

**Fix.** `LineEndInputStream` hides carriage returns from the parser once the input has a line feed. Input whose lines end only in carriage returns, and UTF-16, are counted as before.

**Cost.** One more pass over the bytes in memory.

**Test.** `MessageReaderTest.errorNamesTheLineWhateverItsEnd`.
