# A repeated `queue apply` succeeded while its change was unconfirmed

**Found by** a model tester. During a partition the command got `OUTCOME_UNKNOWN`, and its repetition printed "Changes made: 0". A cut-off shard then
saved 20 sends without the new subscription, or expired them under the removed TTL.

**Cause.** The controller's reads show a change as soon as it is recorded, and only a write waits for the shards. The plan had no write for an entry that looked right.

**Fix.** An unchanged entry gets a write without changes, in its place in the order. It is neither printed nor audited. A refusal for lack of a right is ignored, since such an entry needed only a read before.

**Cost.** One more request per unchanged entry, and the command fails while a shard that must confirm one has no leader.

**Test.** `CatalogConfirmationTest`.

**The first fix was incomplete.** It left a subscription's confirmation to the write of its topic. A subscriber's token has no right to that write, so a model tester
still lost 20 of 20 sends with one. An unchanged subscription is now written again itself, which needs exactly the rights of its change.

**That write could undo a change.** It put the filter that the plan had read, also if the file omitted it. A model tester changed the filter during a long run, and then received none of 20 messages.
The confirmation is now a creation, which succeeds for an equal subscription and gets `CONFLICT` for another. It then [created deleted objects again](apply-recreated-deleted-objects.md).
`confirmationOfASubscriptionUndoesNoLaterChange` tests it.
