# A state listing showed a commit before its outputs were stored

**Found by** the `features` tester, a model.

**Symptom.** A commit deleted a state while the shard of its output was down. A listing omitted the key, and a message that its observer
then sent overtook the output.

**Cause.** A listing waited only for the commits of the keys whose rows it had found.

**Fix.** It waits for the incomplete commits of every key in the page's range.

**Cost.** A listing now also waits for a commit in its range whose key never had a state.

**Test.** `StateListingTest`.
