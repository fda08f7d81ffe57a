# A slow store never finished a snapshot

**Found by** the `power` tester, a model.

**Symptom.** With a store limited to 24 MiB/s, or syncs of 2 s, a replaced disk was never filled: each transfer restarted from zero after its last chunk.

**Cause.** Either side ends a transfer after 5 s without a message. Both sent keep-alives only while they waited for the rate limit, not for their disk, and the
receiver's last flush took longer.

**Fix.** Each side sends one at every tick while it has work of the transfer in progress. It stops once [its storage hangs](hung-storage.md), and the receiver also
when it lacks space. The sender ends a transfer whose single read has taken five minutes.

**Cost.** A transfer to or from a hung store holds its permit for 30 s instead of 5.

**Tests.** `SnapshotTest.transferOutlastsASlowStoreOfTheReceiver`, `transferOutlastsSlowReadsOfTheSender` and `transferEndsIfTheStoreOfTheReceiverHangs`
