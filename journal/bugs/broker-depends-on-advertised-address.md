# A broker that could not reach its own address lost its only controller replica

**Found by** a model tester. With `--replicas 1`, the controller's broker restarted with a wrong IP address for its own host name. Clients and peers still reached it.
Alone, it failed 144 of 144 commits. With peers, it listed itself as down and its working shards as `WAITING`.

**Cause.** Heartbeats and the queue routers connected to the broker's own advertised address. With three replicas, a relay through a controller follower hid that.

**Fix.** `MappedNetwork` connects them to the listener, like [the HTTP API](gateway-depends-on-advertised-address.md). Requests to the agent at that address keep
the real lookup, in their own pool. So `AddressCheck` still finds [a second process](duplicate-address.md), and `cluster init` still fails for an address that does not answer.

**What remains.** Without a peer, nothing confirms the address, so the status says that the broker cannot be reached at it.

**Cost.** One more connection from a broker to itself.

**Tests.** `SingleBrokerAddressTest`, `DuplicateAddressTest`.
