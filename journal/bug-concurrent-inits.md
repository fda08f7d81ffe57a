# Concurrent inits formed two clusters

**Found by** the `operator` tester, a model. `cluster init a b c` and `cluster init b a c` overlapped. Brokers a and b joined different clusters, and a data directory had to be erased.

**Cause.** The first listed broker decided between concurrent attempts, and the two commands listed different brokers first.

**Fix.** The broker with the lowest address decides. The other command is then refused as a different init. Sorting the addresses in the fingerprint would
let it succeed too, but existing clusters would no longer recognize a repetition of their own init.

**What remains.** Concurrent inits of different, overlapping sets of brokers can still leave a broker in a cluster that never forms. Neither reports success for that cluster.

**Cost.** None.

**Test.** `BootstrapTest.concurrentInitsWithDifferentOrdersFormOneCluster`.
