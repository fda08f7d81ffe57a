# The status named no fault of a broker that could not reach its own address

**Found by** a model tester. Its peers reached the broker, as behind NAT without hairpinning. Its HTTP API [answered 503](bug-gateway-depends-on-advertised-address.md), and the status was clean.

**Cause.** Since [peers are always asked](bug-unreachable-broker-prevents-repair.md), a peer's success cleared the fault in `AddressCheck`.

**Open.** Only the broker's own success should clear it.

**Test.** `AddressCheckTest.brokerThatOnlyItsPeersReachHasAFault` is expected to fail.
