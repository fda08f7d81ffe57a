# A restore succeeded with an older backup

**Found by** model testers, in two ways.

## A truncated listing

The connection of a later page closed after its headers. The SDK returned the empty body as a page without a continuation token, and the newest IDs sort last.
S3's documentation warns that status 200 may come with invalid XML. `ResponseCheck` now fails an attempt whose response lacks a field that S3 always returns, and the SDK repeats it.

The Apache client notices the short body itself, but the SDK did not retry that exception, so such bodies are read within the HTTP call.

**Tests.** `S3FaultTest`: `incompletePageOfAListingIsRequestedAgain` and the test after it.

## A fast clock

An ID was the wall clock's time, so one backup under a fast clock sorted above all later ones. The controller also kept the highest time, so `tiller_backup_age_seconds` stayed at 0.

**Fix.** A backup or recovery takes an ID above all in its location, and its manifest keeps the clock's time. A stored time in the future counts by its distance, and the next backup replaces it.
Replacing any stored time was wrong, since a late copy of an earlier report then lowered it.
The IDs of release 0.4 may be out of order already. If the highest ID has a data format below 5, `BackupSelection` compares its cut number with those of the others, and refuses to choose if one is later.

| Option | Assessment |
|---|---|
| Sort by cut number | Every attempt of a restore would read every catalog, also archived ones, and the numbers of two clusters are unrelated. |
| The ID exceeds the controller's last backup time | It misses a recovery, and a cluster that was restored from an earlier backup. |

**Cost.** After a fast clock, IDs are ahead of their time until the clock has caught up. A restore of an earlier release's backup without `--backup-id` reads the catalog of every backup there.

**Tests.** `BackupOrderScenarioTest`.

## More than 32 backups under a fast clock

A model tester noticed that the first fix compared only the 33 highest IDs, and the newest backup can lie below them. The second one refused if the highest ID was in the future.
It still loaded an older backup once the clock had passed that ID.

**Fix.** All backups are compared. The objection had been that an attempt of a restore must answer within seconds, and a location can have thousands. The broker now remembers how far it has come:
each attempt compares until its 3 s have passed, and answers without a backup ID until none is left. Clients of every release then repeat the request, and name the ID from the first answer that has one.
A model tester also found that 32 comparisons per attempt were too many: with 200 ms per request to S3, every attempt timed out, and the restore failed however often it was repeated.

| Option | Assessment |
|---|---|
| Bisect by cut number | The numbers fall on both sides of the later backups. |
| Count the IDs between two cut numbers | Failed and deleted backups leave gaps that hide an extra one. |
| Refuse whenever there are more than 33 | Exact, but most restores of release 0.4's backups would need `--backup-id`, with correct clocks too. |

**Tests.** `restoreNoticesManyIdsOutOfOrderAfterTheirTimeHasPassed`, `restoreLoadsTheLastOfManyBackupsOfThePreviousRelease`, both from a slow location.
