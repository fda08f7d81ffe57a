# Concurrent inits formed two clusters

**Found by** the `operator` tester, a model. `cluster init a b c` and `cluster init b a c` overlapped. Brokers a and b joined different clusters, and a data directory had to be erased.

**Cause.** The first listed broker decided between concurrent attempts, and the two commands listed different brokers first.

**Fix.** The broker with the lowest address decides. The other command is then refused as a different init. Sorting the addresses in the fingerprint would
let it succeed too, but existing clusters would no longer recognize a repetition of their own init.

**Overlapping lists.** `init a b c` and `init b c d` have different arbiters, so a could join a cluster that never formed. The arbiter now promises first,
and each broker remembers the arbiters that it was told. At a shared broker one attempt is the later, and learns of the other. It takes a new promise
from that arbiter, which either invalidates the other's order or shows its cluster. Reserving brokers for a time was rejected: an order can be later than any timeout.

Brokers remember arbiters in memory only, so that a restart frees them from an init whose arbiter is gone for good.

**Cost.** One more round trip. After an interrupted init, a different one needs the earlier arbiter, or a restart of the shared brokers.

**Test.** `BootstrapTest.concurrentInitsWithDifferentListsFormOneCluster`, `initCancelsTheDelayedOrderOfAnOverlappingInit`.

**What remains.** If the earlier arbiter has executed its order and is down, that restart leaves it alone in a cluster of its own.
`InterruptedInitTest.overlappingInitsFormOneClusterAfterTheSharedBrokersRestart` is expected to fail.

No fix can also let the shared brokers outlive that arbiter:

1. Let a be the arbiter of `init a b c`, and let it fail either just before or just after it executes its own order. No other broker has an order yet.
2. b and c have received the same messages in both runs, so `init b c d` has the same outcome in both.
3. If it is refused, one failed broker keeps them out of every cluster. If it succeeds, a is alone in the second run.

Storing the arbiter on disk only replaces the restart by erasing b and c, with the same effect. Letting another broker execute its order first moves the case to that broker.
a cannot erase itself either: its directory looks like an early copy from a cluster that did form. That cluster has never served, so erasing a by hand loses nothing.
