# A stale head reference discarded a retried message

**Found by** the `features` tester and a design review, both models.

**Symptom.** An operator read the reference of a parked key. Another retried the key, which failed once more and had attempts left. The first
operator's discard deleted the message. A late copy of a retry likewise unparked a key that a worker had parked again.

**Cause.** The reference named only the message, not its failure.

**Fix.** Each failed attempt takes a number from the shard's counter, which the key's row stores and the reference repeats. The status and the
attempt count would not do: a key that is retried and parked again has the same ones. The request also needs a
[ticket](late-administrative-requests.md).

**Cost.** A field in the rows of failing keys, and 8 bytes for each key in memory. Older rows have the number 0 until their next failure.

**Tests.** `KeyResolutionTest.referenceIsStaleOnceTheSameMessageIsParkedAgain`, `LateRequestScenarioTest`
