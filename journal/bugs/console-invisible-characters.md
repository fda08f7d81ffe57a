# The console did not escape some invisible characters of keys

**Found by** a model tester: a key with U+FE0F or U+3164 appeared without an escape, so an operator could take it for another key.

**Cause.** The console escaped the categories of control and format characters. Variation selectors are marks, and Hangul fillers letters.

**Fix.** It also escapes all default-ignorable code points, the blank Braille pattern, and U+FFFC, which another model tester found later.

**Cost.** An emoji's variation selector appears as an escape, also in bodies. Visible characters that look alike are still not escaped.

**Test.** `ConsoleReportTest.invisibleCharactersOfKeysAreEscaped`.
