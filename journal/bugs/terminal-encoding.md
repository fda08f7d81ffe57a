# `receive --commit` acknowledged text that it had printed as `?`

**Found by** the `leads` tester, a model. On a terminal without a UTF-8 locale, `東京` was printed as `??`, and the message was then deleted.

**Cause.** The command line's writers used the terminal's encoding, which replaces the characters that it lacks. Pipes and files got UTF-8.

**Fix.** Both writers always use UTF-8.

**Cost.** A terminal with another encoding shows other characters, from which the text can be recovered.

**Test.** `CommandResultTest.printsUtf8ToATerminalWithAnotherEncoding`.
