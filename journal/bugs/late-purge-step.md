# A step of an abandoned purge deleted later messages

**Found by** the `features` and `history` testers and a design review, all models.

**Symptom.** A purge ended with `OUTCOME_UNKNOWN`, and up to 256 messages that were saved afterwards disappeared. Its step had been delayed
in the network, in a paused broker, behind a commit that waited for another shard, or behind a slow disk read.

**Cause.** A step's nonce stayed valid until it was used, was checked only on arrival, and the step deleted whatever its keys had at the end.

**Fix.** Each response carries the shard's counter as the cutoff of the next step, which deletes only messages that arrived before it. The
caller was still waiting when that response was made, so it does not matter where the step waits. A step also needs a
[ticket](late-administrative-requests.md), which is checked again after its last wait, with its rights and the deletion protection.
Its wait for another shard ends after 5 s. The client starts no further step once the previous one's deadline has passed.

A ticket alone is not enough: a step that waits for 9 s, with no second purge, still has a valid one. One cutoff for a whole shard would
miss delayed messages that become due between the two passes.

**The first fix was incomplete.** Another model tester found two faults in it:

| Fault | Correction |
|---|---|
| A purge of a busy key never ended. Each step had a new cutoff, and one earlier message of 1 MB limited its reads to 9 messages. | The steps at one key share a cutoff, which a step finds by bisection. |
| A proxy delivered a purge 9 s late. The gateway ran steps for 7 s more, and deleted messages that were saved after the caller's ticket had expired. | A purge starts only with a ticket that has 7 s left. |

**Cost.** A key's row does not say when its last message arrived. `RecentArrivals` bounds that in memory, and a step reads messages of
only those keys that may have got one since its cutoff. Cursors have two more fields.

**Test.** `PurgeStepTest`
