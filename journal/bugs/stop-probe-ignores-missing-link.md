# A leader was safe to stop although its followers had no link

**Found by** a model tester. With one missing link between a shard's two followers, its leader passed `/safe-to-stop`. After the restart the
shard waited until the link returned: the restarted broker was unverified, so an election needed all three votes, and the follower with the
longest log could not get them.

**Cause.** `StopCheck` checked each follower's link to the current leader, which is the broker that stops.

**Fix.** For each shard that it leads, the broker asks every follower to forward a `GetIncarnation` to every other. A voter counts only if it reaches
a quorum of voters that count. An agent may reach the controller's leader through a relay, which replication cannot use, so the request
sets the new field `require_direct_link`.

**Cost.** Two forwarded requests per pair of followers and probe, in parallel with the existing requests. It tests the agents' connections, not those of replication.

**Tests.** `ProbeScenarioTest.leaderIsUnsafeToStopWhileItsFollowersHaveNoLink` and `relayToTheControllerDoesNotCountAsALink`.
