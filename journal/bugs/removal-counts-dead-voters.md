# A shrinking group removed a healthy voter just after others had died

**Found by** a model tester. It killed two of the controller's five voters, and lowered its replica count 300 ms later. The controller lost its quorum.

**Cause.** A removal requires a quorum of the remaining voters, but counted each for an election timeout after its connection was reset.

**Fix.** It counts only voters that accept entries. A voter that falls silent without a reset still counts for that timeout.

**Cost.** None.

**Test.** `ReplicationTest.removalDoesNotCountAVoterWhoseConnectionWasJustReset`
