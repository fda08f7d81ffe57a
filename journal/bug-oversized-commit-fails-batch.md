# One oversized commit failed a whole batch

**Found by** the `http` tester, a model.

**Symptom.** `POST /v1/commits` with a valid commit and one of 1,001 outputs answered 413, without saying which commit was at fault.

**Cause.** The limits that the streaming parser enforces aborted the request.

**Fix.** The parser skips to the end of a commit that it refuses, and that commit gets its own problem.

**Long strings.** Jackson stops in the middle of a string above its limit of 2 MiB, or of invalid Base64, and cannot continue. A second pass needs the
body, whose chunks are freed as they are parsed, and a higher limit would allow 64 MiB of characters that no pool counts. `BoundedJsonFactory`
gives the parser a text buffer that drops the excess and throws at the string's end. Base64 is decoded after its string is read, which costs one copy.

**Tests.** `HttpCommitBatchTest`, `BoundedJsonFactoryTest`.
