# A discard ignored its body

**Found by** the `guards` and `http` testers, both models.

**Symptom.** `POST /v1/heads/{head}/discard` with `{"dry_run": true}` answered 200 and deleted the message.

**Cause.** This route and the one for a retry never parsed their body.

**Fix.** Both refuse any field, as the other routes without parameters do.

**Test.** `HttpLateRequestTest.unknownFieldRefusesARequestForAHead`
