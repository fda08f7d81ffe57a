# A backup succeeded on an endpoint that stored nothing

**Found by** a model tester, with a web server that answered every request with an HTML page. All shards were under 8 MiB, so no upload needed an ID.

**Cause.** The SDK takes status 200 for a success, and the check that the files are visible only opened them.

**Fix.** `ResponseCheck` requires the fields that S3 documents for each call. Each upload has a `Content-MD5`, which the server checks. The writer reads its manifest back.

The digest also fixes a second report: a bucket with Object Lock refuses an upload without a checksum. A third report was that one archived backup failed `tiller backup list`, which now shows it as `archived`.

**Cost.** One MD5 pass over the data, on the backup threads.

**Tests.** `S3FaultTest`: `uploadOutlastsErrorsAndASuccessWithoutAnEntityTag`, `everyPartHasItsDigestAndAnEmptyCompletionIsRepeated` and `archivedFileIsReportedAsSuch`.
