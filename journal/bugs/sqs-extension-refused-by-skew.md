# A visibility change with a later date blocked the lease's extensions

**Found by** a model tester, who signed one `ChangeMessageVisibility` 30 s ahead. The next extension failed, and the message was delivered again during its processing.

**Cause.** The fix of [late SQS requests](late-sqs-requests.md) refused every change that was dated before the lease's last one. It thus took a second host's clock, or a corrected one, for a late request.
It also disabled the exception for fast clocks.

**Fix.** The lease keeps the latest date and the hashes of its last nine invocation IDs, of any date. A known copy is refused. An unknown invocation with an earlier date is refused only if it would shorten
the lease, and the recorded date is not over 60 s ahead of both the caller and the shard. A doubtful date thus never ends a lease early.

| Rejected option | Reason |
|---|---|
| Only restore the exception for fast clocks | It does not cover a skew under 60 s, or a slow clock. |
| Ignore dates, and compare only hashes | A shortening whose first copy arrives late would end an extended lease. |
| Compare dates only between requests from one address | The same, if the late shortening is another host's or passes another proxy. |
| Record the shard's time instead of a later date | The fast host's own late shortening would then count as the newer one. |
| Accept the SDK's retry of a refused shortening | A proxy that delays all attempts equally looks like a slow clock. |

**Remaining.** A shortening from the slower of two clocks is refused until that clock reaches the recorded date. A late extension that the lease has no hash of (its first copy, a caller without invocation IDs,
or nine changes since) is applied after a later shortening. Both only postpone a redelivery.

**Cost.** The row of a lease with nine or more changes has 32 bytes of earlier hashes. No field is new.

**Tests.** In `SqsSemanticsTest`, `extensionWithAnEarlierDateIsAppliedButNotItsLateCopy` and `visibilityChangeUnderAFastClockExcludesNoLaterShortening`.
