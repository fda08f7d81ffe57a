# An unkeyed message could get a key that a request had pinned

**Found by** the `guards` tester, a model, as a lead. It was confirmed by a unit test only.

**Symptom.** The first commit of an unkeyed message was answered as a duplicate, and had no effect.

**Cause.** A `DescribeKey` can name any key, including the next synthetic one, and pins an empty entry while it reads the disk. A send in that
time added a second entry of the same key to the index, and the commit found the empty one.

**Fix.** A synthetic key is never one that is in memory.

**Cost.** One more lookup in the index per unkeyed message.

**Test.** `SlowReadTest.unkeyedMessageIsIndependentOfAKeyThatIsBeingDescribed`.
