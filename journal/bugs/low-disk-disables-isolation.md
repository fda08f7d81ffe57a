# With a low disk reserve, one crashing message parked innocent ones

**Found by** the `features` tester, a model.

**Symptom.** On a nearly full volume, five last attempts after a crash were delivered together, and all five keys were parked.

**Cause.** An expiry was recognized by its error text, and a low reserve replaces every error text to save space. Conversely, a nack with
the text "lease expired" counted as an expiry.

**Fix.** Only a nack's text is replaced, and the key row records that a failure was a nack. Older rows are still judged by their text.

**Cost.** One new field in the key row.

**Tests.** Two in `IsolationBacklogTest`.
