# Malformed text was stored as other text

**Found by** a model tester.

**Symptom.** An HTTP send in UTF-16 with an unpaired surrogate was confirmed, and its key and body were stored altered. The command line's JSON input had the same fault.

**Cause.** Jackson decodes UTF-16 with a `Reader` that replaces malformed input.

**Fix.** `StrictTextInputStream` checks the bytes with the JDK's decoder for the encoding that Jackson detects. A request with malformed text gets `INVALID_REQUEST`.
A bulk send names the line, after it has sent the earlier ones.

**Cost.** One more pass over each body, and 6 KiB of buffers while it is parsed. Throughput was not measured. Malformed bytes fail a whole batch of commits, as malformed JSON does.

**Tests.** `HttpCommitBatchTest.surrogateInUtf16IsNotReplaced`, `MessageReaderTest.malformedTextIsRefusedAfterThePrecedingLines`
