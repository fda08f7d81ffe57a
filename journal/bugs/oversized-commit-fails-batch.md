# One oversized commit failed a whole batch

**Found by** the `http` tester, a model.

**Symptom.** `POST /v1/commits` with a valid commit and one of 1,001 outputs answered 413, without saying which commit was at fault.

**Cause.** The limits that the streaming parser enforces aborted the request.

**Fix.** The parser skips to the end of a commit that it refuses, and that commit gets its own problem.

**Long strings.** Jackson stops in the middle of a string above its limit of 2 MiB, or of invalid Base64, and cannot continue. A second pass needs the
body, whose chunks are freed as they are parsed, and a higher limit would allow 64 MiB of characters that no pool counts. `BoundedJsonFactory`
gives the parser a text buffer that drops the excess and throws at the string's end. Base64 is decoded after its string is read, which costs one copy.

**Long names and numbers, deep nesting and repeated fields.** A second model tester found that the first three still failed the batch. Jackson cannot continue after
any of them, and without its limits one body could take gigabytes. `BatchInputStream` tracks strings and brackets, and ends each read at the end of a commit.
After such a failure it discards the rest of that commit, and a new parser continues. This costs one more pass over the bytes of a batch of commits.

**UTF-16 and UTF-32.** Such a batch still failed as a whole, because that scan needs UTF-8. The docs name no encoding, and refusing these would break requests that work.
The text that Jackson's own `Reader` decodes is now encoded as UTF-8 (`Utf8InputStream`) and parsed like any batch, so the gateway inspects no byte for an encoding.
An unpaired surrogate code point in UTF-32 fails the whole body, as malformed UTF-8 does.

**Unpaired surrogates in names.** A third model tester found that `{"a\ud83d":1}` failed the batch, because Jackson's exception was taken for malformed JSON. It now counts like a repeated field.

**Tests.** `HttpCommitBatchTest`, `BoundedJsonFactoryTest`.
