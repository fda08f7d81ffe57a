# With a B3 propagator, the repeat of an idempotent send got CONFLICT

**Found by** a tester (a model), who sent one message with one idempotency key from two spans, with the propagators `tracecontext,b3`.

**Symptom.** The second call failed with `CONFLICT`, so a caller that had lost the first answer never learned that its message was stored.

**Cause.** `OpenTelemetryInterceptor` added the headers of every propagator. The shard's content hash ignores only the three W3C headers.

**Fix.** Idempotent sends pass through `Interceptor.onIdempotentSend`, where this interceptor writes the context in the W3C format only.
It reads that format whichever propagators are configured, so the trace continues. Python and TypeScript already added only W3C headers.

**Rejected.** A longer list of ignored headers would miss custom propagators, and would change a hash that is part of the stored format.

**Cost.** A consumer that reads only another format, without this interceptor, sees no context on idempotent sends.

**Test.** `OpenTelemetryTest.idempotentSendIsRepeatableAndTracedWithAnotherPropagator`.
