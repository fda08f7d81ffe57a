# A redrive revived expired messages and dropped TTLs

**Found by** a model tester. A message that was redriven between its expiry and the next sweep was delivered from the target, and so was one whose own TTL passed after the move.

**Cause.** `RedriveMover` was the one reader of heads that never asked `MessageTtls`, and its copies had no options.

**Fix.** A page first passes its expired heads to `StaleMessages`, as a grant does, and a key's move ends before its next expired message. The cursor then returns to the first such key.
A copy carries the rest of its own TTL. Restarting the TTL was rejected, because repeated redrives would keep a message for ever.

**Cost.** A key whose messages alternate between expired and unexpired takes two steps per alternation. The time that a copy spends in the outbox does not count towards its TTL.

**Tests.** `RedriveTest.expiredMessagesAreRemovedAndTheOthersAreMoved` and `movedMessageKeepsTheRestOfItsOwnTtl`.
