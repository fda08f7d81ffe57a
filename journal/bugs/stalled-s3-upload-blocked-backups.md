# Stalled S3 uploads blocked all later backups, and short outages failed one

**Found by** model testers. A server stopped reading two uploads and kept their connections open. Every later backup failed, also to a directory, and a shutdown took a minute.
Three seconds of status 500 failed a backup as well.

**Cause.** No call had a timeout, and a socket has none for writes. A cancelled upload kept one of the broker's two slots until its thread returned. The SDK's default retries last about a second.

**Fix.**

- An attempt gets 50 s for each 8 MiB, and a call three times that. Errors are retried for 8 to 16 s.
- A cancelled upload frees its slot at once and aborts its connection, as does a shutdown. The unfinished upload is still deleted.
- The SDK's Apache client replaces `HttpURLConnection`. That closes a TLS socket with a closing message, which waits for the blocked write.

The shutdown still waits for the backup threads, since they use the store's snapshots.

**Cost.** The archive has three more libraries. An endpoint that refuses connections is reported after 4 s.
With the full retries, a restore from a wrong endpoint timed out without its cause, so the first read of a location has shorter ones.

**Tests.** `S3FaultTest`: `stalledUploadEnds`, `cancelledUploadEndsAndIsDeleted` and `uploadOutlastsErrorsAndASuccessWithoutAnEntityTag`.
