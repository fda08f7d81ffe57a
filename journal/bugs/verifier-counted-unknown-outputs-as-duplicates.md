# The verifier reported duplicates that did not exist

**Found by** a model developer. A simulated overload of commits with 200 outputs each ended with `duplicated=92` and 329 unknown outcomes.

**Cause.** The outputs of commits with an unknown outcome had been consumed, and were too many for the sketch to list. The verifier then called the difference of its totals a lower bound,
but left those commits out of the totals. A repetition with 1,000 sends gave `duplicated=32` and 230 unknown outcomes. The same seed with a sketch of 16 MiB listed every item, and no duplicate.

**Fix.** The bounds allow for either outcome of each such commit, and no item is named. The run still fails, because it is not verified.

**The stall.** That simulation, whose CPU work costs 20 times the real amount, then made no commit for 120 s and answered no read of a state. Its remaining messages thus counted as lost, but [were still stored](simulated-fleet-stalls-on-repeated-commits.md).

**Test.** `EffectCheckerTest.outputsOfUncertainCommitsThatTheSketchCannotListAreNoDuplicates`
