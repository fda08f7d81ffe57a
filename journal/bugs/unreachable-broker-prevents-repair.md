# A broker that nobody reached kept its replicas

**Found by** a model tester. With stale DNS, neither a restarted broker nor its peers reached its address. It stayed up, and three shards had two usable replicas after 100 s.

**Cause.** `AddressCheck` asked peers only after the broker had reached itself, and only their refusals make it count as down.

**Fix.** It asks peers after its first own attempt, whatever the result.
The check still ends at its first success, so it does not detect an address that becomes unreachable later.

**Test.** `AddressCheckTest.replicasOfABrokerThatNotEvenReachesItselfAreReplaced`
