# A verified child of a split accepts a vouch (open)

**Found by** a model tester, by reading. A test shows the accepted vouch; no loss has been reproduced.

**Trigger.** A process has accepted a vouch, its group then verifies it, and a shard splits. The process is replaced while it still runs, and an operator vouches for it again.

**Effect.** The child accepts that vouch, so it [could elect a leader](bug-vouched-broker-still-votes.md) that lacks a committed entry. Stop a replaced process instead of vouching for it.

**Cause.** A child inherits its verification, but not whether that came from a vouch. One flag for the whole process stands in for that.

**Fix.** None was attempted, for lack of time. Applied and skipped splits would both have to pass on whether the parent was vouched for at the split's index.

**Test.** `VouchTest.childOfAReplicaThatWasVerifiedAfterAVouchAcceptsNoVouch` is expected to fail.
