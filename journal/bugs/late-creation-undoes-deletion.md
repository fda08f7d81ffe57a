# A late HTTP creation undid a deletion

**Found by** a model tester, whose proxy repeated a subscription's `PUT` after its deletion. The queue got the topic's next message. Queues and topics returned in the same way.

**Cause.** A creation [needed no guard](unguarded-http-writes.md), so the gateway fetched a ticket for the copy as for a new request.

**Fix.** From feature level 5, the gateway sends such a creation with a ticket that only claims to be the first. The controller accepts it unless a tombstone has the name, or the topic has had
a subscription deleted. Otherwise the caller gets 428 and a `retry_url`, as for a change.

| Option | Assessment |
|---|---|
| A guard for every creation | Every first example and provisioning script would need two requests. |
| No ticket at all for a first creation | The Java client would lose the 10 s bound on an abandoned request. |
| A tombstone per subscription | Another record that only grows. One flag per topic costs at most a second request. |

**Cost.** A raw HTTP caller that creates a deleted name again must follow `retry_url`; the clients already do. An unguarded creation searches the tombstones. The system tests that recreate a queue now follow
the URL. Deletions beyond the last 10,000, and those of subscriptions before level 5, protect nothing.

[Opens and redrives](late-http-open-and-redrive.md) got their guards later.

**Tests.** `HttpLateRequestTest.copyOfACreationDoesNotUndoADeletion`.
