# One oversized commit failed a whole batch

**Found by** the `http` tester, a model.

**Symptom.** `POST /v1/commits` with a valid commit and one of 1,001 outputs answered 413, without saying which commit was at fault.

**Cause.** The limits that the streaming parser enforces aborted the request.

**Fix.** The parser skips to the end of a commit that it refuses, and that commit gets its own problem.

**Not fixed.** One string above 2 MiB, twice the largest body, still fails the batch, without any effect. Jackson stops in the middle of that string and
cannot continue. A second pass needs the body, whose chunks are freed as they are parsed, and a higher limit would allow 64 MiB of characters
that no pool counts.

**Test.** `HttpCommitBatchTest`, in which the remaining case is expected to fail.
