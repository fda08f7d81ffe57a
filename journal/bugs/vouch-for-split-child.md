# A verified child of a split accepted a vouch

**Found by** a model tester, by reading. A test showed the accepted vouch; no loss was reproduced.

**Symptom.** A process had accepted a vouch, its group then verified it, and a shard split. The process was replaced while it still ran, and an operator vouched for it again.
The child accepted that vouch, so it [could elect a leader](vouched-broker-still-votes.md) that lacked a committed entry.

**Cause.** A child inherited its verification, but not whether that came from a vouch. One flag for the whole process stood in for that.

**Fix.** The flag is gone. If a vouch verified the parent, and no barrier entry had done so before the split, the child starts with a vouched claim. That holds for applied and skipped splits.
Like any vouched replica, it gets a barrier entry from its leader and accepts no vouch afterwards.

**Not chosen.** A flag for each child: without a barrier entry, nothing would ever clear it.

**Cost.** One barrier entry for each such child.

**Tests.** In `VouchTest`: `childOfAReplicaThatWasVerifiedAfterAVouchAcceptsNoVouch` and `childThatInheritedAVouchAcceptsOneUntilItsGroupVerifiesIt`. The second replaces a test
whose split followed the parent's barrier entry, so that it required the bug.
