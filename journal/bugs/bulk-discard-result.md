# `queue discard --all` reported a refusal after it had deleted messages, or stopped silently

**Found by** a design review and the `leads` tester, both models.

**Symptom.** One of 20 parked keys was retried between the command's listing and its discards. The command failed with `CONFLICT` and had
deleted 19 messages. With 10,500 parked keys, `queue retry --all` left 500 and exited with 0.

**Cause.** The command threw the first failure of any key, and listed one page. `POST /v1/queues/{queue}/retry` also let one key answer for all.

**Fix.** `BulkResult` waits for every key. It skips and counts those that changed, and turns any other failure into `OUTCOME_UNKNOWN` with the
count once a key has succeeded. The commands list all pages first, so the confirmation covers exactly what they discard.

**Tests.** `BulkResultTest`, `EverydayCommandsTest.discardsMoreParkedKeysThanOnePageHas`
