# The moves of a dead source blocked all others to their target

**Found by** a model tester, from the code. With one replica, a broker died during its drain. In a test, the drain of a second broker then moved nothing.

**Cause.** Only a shard's leader can complete or cancel a move. Without one, the move stayed and counted towards its target's move limit.

**Fix.** The move of a shard without a leader counts towards no move limit. It still reserves its disk space, and resumes with the shard.

**What remains.** The target cannot be removed until the shard has a leader. The source may have promoted it without a report, and the shard would then need its disk.

**Cost.** A broker can exceed its move limit when suspended moves resume.

**Test.** `LeaderlessMoveTest`.
