# An idle broker filled its own disk

**Found by** a model tester of the operator's tools, on a volume of 700 MiB with a reserve of 64 MiB.

**Symptom.** Half a minute after the last send, the free space fell from 130 to 47 MiB, and every send was refused from then on.

**Cause.** A sweep copied a backlog from its log segments to the store, to free their garbage. The freed segments became spare ones, up to a sixth of the volume, and those count as used.

**Fix.** With less than twice the reserve free, a freed archived segment is deleted.

**Rejected.** Counting spare segments as free: the store cannot use them. Deleting all spare segments at the reserve: a full disk needs them for its log.

**Cost.** A backlog that drains near the reserve allocates new segments instead of reusing its own.

**Test.** `SegmentReferencesTest.freedArchivedSegmentsAreDeletedUnlessTheyMayBeReused`
