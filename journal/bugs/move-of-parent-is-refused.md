# The controller refused the remedy for a missed split

**Found by** a model tester, on data of stored format 2. A child waited after [a missed split](missed-split.md), and moving its parent back failed with `CONFLICT`.

**Cause.** A broker that lacks a waiting shard [receives no replica](move-to-missing-volume.md), and the remedy targets exactly that broker. The remedy's test had no controller.

**Fix.** `move-replica` is exempt from that one refusal if the moved shard could be the parent of a waiting shard with several replicas: it has a lower ID and start key.
The planner does not cancel that move, and still chooses the broker for none. The exemption names the target's process, so it ends if the target restarts, perhaps without its volume.

**Rejected.** Accepting any broker that has a verified replica of another shard. One without its volume is refilled, and then has such replicas too.

**Cost.** The controller cannot tell a missed split from a missing volume, so the operator must check the mount before this move. The exemption is only in memory:
a new controller leader cancels the move, and the operator repeats it.

**Tests.** `MoveTargetScenarioTest.onlyAnOperatorMovesTheParentToABrokerThatLacksItsChild` and `delayedMoveOfTheParentIsCancelledOnlyIfItsTargetRestarts`.
On real brokers with data of 14245a5, the child resumed after one move, with all 60 messages that it had saved while the target was down.
