# The console reported wrong counts, and showed different keys alike

**Found by** the `console` tester, a model, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| After a broker was killed, "Messages purged: 0." with 10,504 deleted | The running total was printed as final, and the count in an error was dropped. | The error's count is added, and after an unknown outcome the result says "at least". |
| Another model tester got the same count of 0 after one closed connection | Chromium resends the request by itself, and the second one finds nothing. | A purge whose ticket was refused, and a retry of fewer keys than were parked, say "at least". |
| A third froze the tab for 12 s, and got a partial count as exact | The timeout struck while the reply was read. Its `DOMException` has a `code`, so it was taken for a refusal. | Any failure to read a reply counts as no answer. |
| That tester also got "Messages purged: 0." with 1,000 deleted, after a proxy's JSON error and after a refused resend | Every error code but `OUTCOME_UNKNOWN` counted as proof that nothing had happened. | Every failed request makes the count a lower bound, at the cost that a true refusal also says "at least". |
| The keys `order-1` and `order-1 ` had identical rows, each with a Discard button | HTML collapses white space. | All white space but single spaces between words is escaped. "Look up" keeps an unedited key, whose line breaks the input drops. |
| Leaving the page during a redrive hid its progress and its skipped messages | The action wrote to elements of the old page. | A queue's section outlives its page once it has had an action. |
| A line feed in a header looked like a second header | Values were escaped after joining. | Each name and value is escaped as one line. |
| At 3 commits/s, the latency was blank in 16 of 17 readings | One commit in 61 is timed. | The chart keeps the last measurement, and says so. The first fix erased it after 2 s without a commit, which another model tester showed with bursts. |
| A token without the cluster's read right was told to check the controller | One hint served all failures. | `PERMISSION_DENIED` has its own. |

**Test.** `ConsoleReportTest`
