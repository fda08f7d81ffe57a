# The command line printed different keys alike

**Found by** a model tester, after [the same fault in the console](console-reports.md).

**Symptom.** `queue keys --stuck` had equal cells for `order-1` and `order-1 `, and for a line feed and a literal `\n`. A copied key could make `queue discard` delete the other key's message.

**Cause.** Only characters that can control a terminal were escaped.

**Fix.** `queue keys`, `queue peek`, `receive` and `state list` also escape a key's invisible characters and ambiguous spaces, and the key `-`,
which looked like no key. Bodies are unchanged, since doubled backslashes would make JSON hard to read.

**Regression.** The first fix doubled backslashes. A model tester passed the listed form of `CORP\alice` to `--key`, and discarded a message of `CORP\\alice`.
Keys now use only Unicode escapes, even for a line feed, so a backslash needs one only before `u` and four hexadecimal digits.

**Limit.** Different visible characters with the same shape still look alike. `--key` does not decode escapes, because that would change the meaning of existing scripts.

**Test.** `CommandResultTest.similarKeysArePrintedDifferently`
