# The HTTP API failed on a broker that could not reach its own address

**Found by** a model tester. A broker that only its peers reached answered 9 of 9 requests with 503, while `/readyz` was 200.

**Cause.** The advertised address is the gateway's only bootstrap address.

**Fix.** The gateway's clients resolve addresses with `BrokerServer.resolveAddress`. It maps the broker's advertised address to its listen address, or to loopback for a wildcard.
The result keeps the advertised host name, so TLS verifies the same name as before.

**Rejected.** The listen address as the bootstrap address: a certificate need not cover it, and routing still returns the advertised address.
Mapping the broker's own connections too: its check for a duplicate process must ask the real address.

**Cost.** One more lookup of the listen address at the start.

**Test.** `GatewayAddressTest`
