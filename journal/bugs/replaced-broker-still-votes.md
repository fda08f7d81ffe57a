# A replaced broker that returned still voted

**Found by** the `operator` tester, a model. It paused a broker, started an empty one under the same host name, and resumed the first while one peer still
resolved the old address. With the link between the two peers cut, each formed a majority with one of the two processes, and both saved messages.

**Cause.** The restart rule assumed that an earlier incarnation is dead, so every claim of being verified counted.

**Fix.** A barrier entry names the process that it verifies, and each message says which barrier entry verified its sender. A replica whose log names another
process at a later index counts that sender as unverified, and itself too. Snapshots keep the last barrier entry of each broker ID. The replaced process is
then like an old disk that was put back: it can be verified again, which supersedes the other.

**Options that failed.**

| Option | Why not |
|---|---|
| A generation per data directory, from the controller | The design review showed that it refuses an old disk that is put back, needs the controller, and misses the peer that is cut off. |
| Count a claim if the last barrier entry names its process | That entry may be uncommitted, and the process may lack what its replacement acknowledged. Spin finds the loss, and `ReplacedProcessTest` has the case. |
| Name the incarnation | Rejected on paper. A follower that hears of a split's child before it applies the split answers with a temporary empty incarnation. Naming that would supersede the child's verified start, in the same process. |
| A leader keeps the progress of both processes | The first model did, and Spin found a lost entry after 1.8 million states: the superseded process committed its rival's barrier entry. The code forgets the progress at each change. |

A process that an operator vouches for has no barrier entry. It [claims a log position](vouched-broker-still-votes.md) instead.

**Cost.** Each Raft message is 9 to 17 bytes longer. The log has a new kind of entry, and a checkpoint has about 20 bytes per broker that has held the shard.
A delayed response from a dead process that was never verified makes the leader name it, so its successor needs another barrier entry, and with
one of three brokers down the shard waits for that broker. A delayed response that claims a superseded verification is ignored. Throughput was not measured.

**Tests.** `model/replaced_broker.pml`, `ReplacedProcessTest`, and `RaftSimulationTest`, whose second run keeps the replaced process running and fails without the fix.
