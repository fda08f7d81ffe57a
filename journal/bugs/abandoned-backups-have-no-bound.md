# Abandoned backups kept threads without a bound

**Found by** a model tester. Twenty backups that were abandoned in a hung directory kept 40 threads and 23 MiB of a broker's heap.

**Cause.** [The backup pool](hung-directory-takes-backup-threads.md) has no limit, and a cancelled upload frees its slot while its thread is still blocked.

**Fix.** `StorageTaskLimit` counts a broker's unfinished tasks by location. From 32 for one location, or 128 in all, a new one fails at once with `CONFLICT` and the remedy. A task that closes an upload counts, but is never refused.

**Rejected.** Only a total limit: a schedule that retries one hung directory would again block the backups to healthy ones.

**Cost.** Four hung locations at their limits, or 64 with one backup each, block all backups on a broker until they respond or it restarts.

**Restores.** The first fix left their loads out. A load now counts as its eight threads until all of them have ended, so four abandoned ones close a location.

**Tests.** `CutUploaderTest`, `BackupLoadTest`. The latter fails if loads are not counted.
