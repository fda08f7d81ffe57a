# Six faults of the console's queue page

**Found by** a model tester, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A successful Retry or Discard on a message's page showed `NOT_FOUND`. | The page reloads a message that is then no longer stuck. | It says so. |
| Opening a message put another one's Discard under the pointer. | A change of the fragment keeps the scroll position. | A new history entry starts at the top. |
| At 800 px the buttons covered the error. | Their column was sticky. | It follows the status, where it needs no scrolling. |
| A TTL of 25 h read "1 d". | Settings used the format of measurements. | Settings are exact. |
| Bodies were shown and copied with doubled backslashes. | Every body was escaped. | Only one that needs an escape is, with a note. |
| Looking up a message's ID said "Empty". | The text counted as a key. | A parked or failing message is found by its ID. |

**Tests.** `ConsoleReportTest`: `messageIsFoundByItsIdAndItsDiscardIsNoError` and the three after it.
