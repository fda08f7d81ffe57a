# The outbox's trigger depended on the inserting role

**Found by** a model tester, by reading. With the outbox in its owner's schema and another in `public`, the relay took a row that a
second role had inserted for a dump's, and did not send it.

**Cause.** `SET search_path FROM CURRENT` stores `"$user", public` unexpanded, so the trigger searched the caller's schema and `public`.

**Fix.** `outbox.sql` stores the name of the schema in which it creates the tables. **Cost:** none.

**Test.** `OutboxRelayTest.anotherRoleInsertsIntoAnOutboxInItsOwnersSchema`.
