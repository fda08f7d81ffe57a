# A link that lost data after its handshake was never bypassed

**Found by** a model, as a limit of [relays](../partial-failures.md). No request of that caller reached the leader for as long as the fault lasted.

**Cause.** The caller reconnected within 100 ms of each timeout, and the successful handshake closed its relay.

**Fix.** After two successive connections have timed out within 30 s of their handshakes, it waits 1.2 s for a relay, and keeps one for 30 s before it tries the link again.

**Cost.** Each such try stalls that caller's requests for one silence timeout. Without a relay, a broker that has paused twice is reconnected up to 1.2 s later.

**Test.** `TargetChangeTest.keepsARelayWhileTheDirectLinkLosesDataAfterEachHandshake`
