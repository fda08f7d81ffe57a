# A purge was refused at once while its copy deleted later messages

**Found by** a model tester, by reading. With two gateways, a copy that arrived 150 ms earlier, and a caller that stopped at its 409, 8 and 32 of 40 later messages were lost in two of three rounds.

**Cause.** [The first fix](purge-copy-outlives-its-caller.md) exempted the 409 for a stale ticket, since a caller is told to go on, and the refusals that precede the operation.
But a ticket is stale precisely when a copy has used it, and another gateway can admit what this one refuses.

| Option | Assessment |
|---|---|
| Let the refusal invalidate the copy's tickets | The copy may have entered another shard. |
| Delay the 409 with the ticket that the refusal had | That ticket expires meanwhile, so a caller could be refused for ever. |
| Delay it, and then obtain another ticket | Chosen. |

**Fix.** A request with a ticket that has made no deleting step gets no answer but `INVALID_REQUEST` until every copy has ended. The leader's fresh ticket gives the age of the stale one,
so an old ticket, or one of another queue, is still refused at once. `RefusalDelay` covers the gateway's guards, limits and authentication.

**Cost.** The repetition of a purge whose reply was lost, and a purge that loses against another, wait up to 8 s for their `retry_url`.

**Limit.** A caller that gets no reply, or one that its proxy has made, has only the bound of 8 s from the ticket's issue.

**Tests.** `stalePurgeIsRefusedOnlyOnceItsCopyHasEndedAndGetsALaterTicket` and `refusalsThatACopyMayEscapeAreDelayed` in `AdminScanTest`.
