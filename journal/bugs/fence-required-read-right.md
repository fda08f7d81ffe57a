# `producer fence` required a right that a producer's owner lacks

**Found by** a tester (a model), on a secured cluster.

**Symptom.** The command was refused to root, and to an owner with only `send`.

**Cause.** It described the name, which requires `read` on all queues, and then opened it, which only the owner may do.

**Fix.** If the description is denied, the command opens the name without a previous epoch, as the owner's own program can. No right
changed. Root is still refused, because no other principal may fence a name, and the error now names the owner.

**Cost.** Without `read`, the command cannot check that the name exists, and creates a missing one. Its prompt says so, and so does a
notice if the name has stored nothing.

**Test.** `ProducerOwnershipTest.onlyTheOwnerCanFenceAndNeedsNoReadRight`.
