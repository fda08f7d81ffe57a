# A leader with a slow outgoing link kept its shard

**Found by** a model tester. With one broker's egress at 4 Mbit/s, batches of 4 MB and the small sends behind them waited 21 s each, although the other two brokers were healthy.

**Cause.** [A frame in transit](large-frame-on-slow-link.md) postponed elections without limit.

**Fix.** A follower postpones for 10 s. A fixed limit would bring the earlier bug back if all links are slow, so reaching it doubles it for an hour.

**Cost.** If all links need more than 10 s for a frame, it is sent again after each election until the limit suffices. A leader whose frames each take less keeps its shard.

**Test.** `SlowTransferTest.followersReplaceALeaderWhoseFrameTakesTooLongAndThenWaitTwiceAsLong`
