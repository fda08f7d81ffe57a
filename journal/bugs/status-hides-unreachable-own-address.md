# The status named no fault of a broker that could not reach its own address

**Found by** a model tester. Its peers reached the broker, as behind NAT without hairpinning. Its HTTP API [answered 503](gateway-depends-on-advertised-address.md), and the status was clean.

**Cause.** Since [peers are always asked](unreachable-broker-prevents-repair.md), a peer's success cleared the fault in `AddressCheck`.

**Resolution.** The HTTP API now connects to the listen address, so this state is no fault, and `AddressCheck` is unchanged.
On three real brokers, one that could not resolve its own name completed a commit between two of its shards, and led the controller.
A broker that no peer reaches is still named.

**Tests.** `GatewayAddressTest`, `AddressCheckTest.brokerThatOnlyItsPeersReachStaysUp`. The test that expected a fault was removed.
