# A resumed broker executed an abandoned HTTP request

**Found by** the `features` tester, a model.

**Symptom.** `DELETE /v1/queues/orders` went to a paused broker. The caller gave up, deleted the queue through another broker, created it
again and saved 100 messages. The first broker resumed and deleted the new queue. An abandoned `PUT` undid a later one in the same way.

**Cause.** The gateway is a live client, so it looked up the current queue, and would fetch a valid
[ticket](late-administrative-requests.md), for a caller that had long left.

**Fix.** `ApiRequest.startWrite` lets the event loop poll the socket before an administrative write starts, drops the write if the caller has
disconnected, and cancels it on a later disconnection. A cancelled operation takes no fresh ticket.

That cannot stop a copy that a proxy delivers late on an open connection. So a deletion or purge can name the queue's `id`, and a queue change,
open, reset or purge can carry the leader's `ticket` itself. An ID alone would not order two changes of the same queue. Tiller's commands,
console and clients send these guards.

**Cost.** Such a write starts about 2 ms later. One with a ticket takes two requests. A caller that uses neither guard stays exposed to a proxy.

**Tests.** `HttpLateRequestTest`, and a test of the tickets in the producer tests of the Python and TypeScript clients.
