# A proxy's copy of an HTTP purge deleted messages that were saved after the caller's reply

**Found by** a model tester, in a recorded history and then with a proxy that delivers a guarded purge to two gateways. The caller got `complete: false` or a 503, sent messages, and lost up to 40 of 40.

**Cause.** Each step's cutoff assumes that the caller still waits. Both copies could pass the ticket's check. The one that deleted first overtook the other, whose reply came at once,
and ran on for up to 10 s after the ticket's issue.

| Option | Assessment |
|---|---|
| Let the first step consume the ticket | The copy can still be the one that consumes it. |
| Delay every incomplete reply | A long purge would be idle for a third of its time. |
| Delay the reply of a request that has made no deleting step | Chosen. Such a step invalidates the tickets of all copies, so afterwards none can run. |

**Fix.** A request starts steps for 5 s instead of 7 s, so every copy has ended 8 s after the ticket's issue, and the delayed reply stays within the gateway's 10 s.

**Cost.** A long purge takes 40% more requests. A purge that is overtaken or fails at its start is answered after 8 s.

**Test.** `AdminScanTest.overtakenPurgeIsAnsweredOnlyOnceItsCopyHasEnded`.
