# A DNS outage stopped an HTTP API that was unused since its start

**Found by** a model tester. Requests got 503 `unknown host`, while the status was clean and `/readyz` was 200.

**Cause.** Each `NettyTransport` had its own `HostResolver`, so the gateway's clients lacked the broker's last DNS answers.

**Fix.** They use the broker's resolver, and need [no lookup for their own broker](gateway-depends-on-advertised-address.md).

**Rejected.** Answers shared by the whole process would also reach unrelated clients in an application.

**Cost.** None known.

**Test.** `GatewayAddressTest.servesIfDnsFailsBeforeTheFirstRequest`
