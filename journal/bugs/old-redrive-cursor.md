# A repeated redrive request with an old cursor lost its count

**Found by** a model tester.

**Symptom.** A redrive was continued after 20 minutes, and that request was repeated at once. The repetition reported 0 messages.

**Cause.** A step's receipt is kept from when its token was issued. An expired token was replaced by another one in each repetition, and
one that was about to expire lost its new receipt at once.

**Fix.** A token is replaced as soon as its receipt would not last a whole retention time, and the replacement is stored.

**Cost.** One more row and round trip for such a cursor.

**Test.** `RedriveTest.repetitionOfAnOldCursorHasTheSameCount`.
