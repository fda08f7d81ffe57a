# A continued redrive was not audited

**Found by** the `guards` tester, a model.

**Symptom.** One principal continued another's redrive with a different target, and moved 99 messages without an audit line.

**Cause.** Only the request that got the first token was logged, and a cursor works for any caller with the rights. A purge did the same.

**Fix.** Each step that moves or deletes messages logs its own caller, parameters and count.

**Cost.** One line for each step of up to 256 keys.

**Test.** `HttpLateRequestTest.firstRequestOfARedriveCanBeRepeatedWithItsCursorAndIsAudited`
