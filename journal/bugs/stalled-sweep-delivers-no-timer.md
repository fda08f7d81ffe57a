# A sweep that waited for disk space delivered none of its timers

**Found by** a model tester. Indexing 592,000 timers with one deadline took a disk below three eighths of its reserve, where [the sweep stops](purge-of-timers-fills-the-reserve.md). A consumer could then free nothing.

**Cause.** No message became due before the sweep had ended, because an earlier timer of its key might be unindexed. The sweep in turn waited for deliveries.

**Fix.** Order matters only within a key, and the sweep runs in key order. While it waits, `DueMessageMover` moves the messages of keys below its cursor, if they are due before every timer that it has left unindexed.
Each move lets the sweep add one index row. Without a consumer, the allowance of due messages stops both.

| Option | Assessment |
|---|---|
| Let the sweep finish | It uses up the reserve. |
| Keep a second cursor behind the skipped rows | A key that is swept meanwhile could have a later message moved first. Each step therefore starts at the first row. |

**Cost.** A waiting queue reads up to 2,048 index rows ten times a second. Keys get their timers in the sweep's order, so some are late.

**Still open.** The queue waits for space if its 2,048 rows cannot be delivered: they belong to one key, or a split has had timers indexed that are not yet due.
It also waits if the first 2,048 due rows belong to keys that the sweep has not passed.

**Tests.** In `DelayOnFullDiskTest`, `manyDistantTimersReachAConsumerWithTheLastPartOfTheReserve` and the two after it. The third after it shows the case of one key, and is expected to fail.
`fewTimersAreIndexedWithTheLastPartOfTheReserve` needs a sweep that stays stalled, so its timers now have one key.

**On real brokers.** With 20,000 timers on 5,000 keys and no free space on one follower, one HTTP consumer committed a steady 45 a second, in each key's order, until the run ended after 35 s.
A run whose last timers were probably indexed when they were set had pauses of over 10 s, and committed 708. That fits the last open case, but was not traced. The tester's 592,000 timers were not repeated.

**Several timers per key still pause.** A model tester gave 4,000 keys five distant timers each. In five of six runs, batches of about 350 alternated with pauses of 20 to 30 s.
One comparison delivered 700 in 35 s, against 2,306 with release 0.5.1, which does not protect the reserve. None of 160,000 messages was lost, repeated or reordered.
The likely cause is that `PageScan` ends a page after 256 buffered deletions, while `moveSweptKeys` starts at the first row and ignores the page's next key. Continuing the scan within the step has not been tried.
This case has no test, since the queue tests' store does not end pages at deletions.
