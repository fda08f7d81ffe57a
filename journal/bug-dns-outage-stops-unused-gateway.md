# A DNS outage stops an HTTP API that was unused since its start (open)

**Found by** a model tester. Requests got 503 `unknown host`, while the status was clean and `/readyz` was 200.

**Cause.** Each `NettyTransport` has its own `HostResolver`, so the gateway's clients lack the broker's last DNS answers.

**No fix was attempted.** One resolver would have to be passed through the gateway and the client library, or its answers shared by the whole process.

**Test.** None yet.
