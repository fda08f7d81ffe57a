# The console's controls and texts misled an operator during repairs

**Found by** a model tester, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A focused **Discard** belonged to another key after a refresh. | Rows were reused by index. | Every table pairs its rows by identity. The focus ends with its row. |
| A refused purge said that its count was unknown. | [Every failure](console-reports.md) made the count a lower bound, since it may answer only the browser's second copy. | A failure is exact if no copy can have had an effect: a purge with the empty ticket, a redrive's request for its cursor, or a code that every copy gets. |
| The displayed key `order\t1` was "Empty" when looked up. | The input was not unescaped. | It is now. Unescaping alone would have broken the lookup of `C:\temp`, so the literal text is used if only that key has messages. |
| The body of a parked unkeyed message was on page 147 of Peek. | A peek could select only a key. | `message_id`, `--message` and `peekStuckMessage` search the stuck keys, and peek at that key's cursor. An index by ID would cost a row per message, so other messages get `NOT_FOUND`. |
| **Retry** and **Discard** were cut off from 701 to 1,000 px. | The table scrolled sideways. | Their column sticks to the right edge. |
| A reload stopped a purge silently. | The page runs the steps. | The browser asks first, and the next page reports the interruption. |
| An action's result survived a change of user. | Sections outlive their pages. | Signing in or out reloads the console, which also ends a running action. |

The CLI's `--key` still decodes no escapes, because scripts pass literal keys to it. `--message` reaches such a key if it is stuck.

**Tests.** `ConsoleReportTest`, `HttpAdministrationTest.selectsAStuckMessageByItsId`.
