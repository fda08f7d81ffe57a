# A move that retained failed voters was never replanned

**Found by** a model tester, by reading the code. It did not show on real processes, where it needs two deaths between the plan and its first step.

**Cause.** `RepairPlanner` checked only the joining voters of a move. A shrink from five voters to three, of which two then fail, has none, and its leader
refuses to remove the voters that its quorum needs.

**Fix.** A move is replanned if it retains a failed voter and removes one that is neither failed nor draining.

**Cost.** Such a move can lose a partly sent snapshot.

**Test.** `PlannerTest.replansAShrinkWhoseRetainedVotersHaveFailed`
