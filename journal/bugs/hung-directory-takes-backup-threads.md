# Backups to a hung directory blocked all later ones

**Found by** a model tester, by reading. With a preloaded library that blocks the access to one path, ten abandoned backups made the next one, to a healthy directory, hang too.

**Cause.** [A cancelled task frees its slot](stalled-s3-upload-blocked-backups.md), but nothing can end a blocked system call, and the pool had nine threads.

**Fix.** The pool starts a thread whenever none is idle. Uploads and loads already bound their own tasks.

**Cost.** Each abandoned attempt keeps its threads until the file system answers, [up to a limit](abandoned-backups-have-no-bound.md). A shutdown still waits up to 60 s for them.

**Test.** `ThreadPoolsTest` covers the pool. No test of the project has a hung file system.
