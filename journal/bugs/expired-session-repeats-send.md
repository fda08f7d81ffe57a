# Python and TypeScript stored a send twice after its session expired

**Found by** a model tester, with a session retention of 5 s.

**Symptom.** A send was stored, a proxy repeated it after 10 s and returned the second response, and the queue held the message twice.

**Cause.** An anonymous producer took `SESSION_EXPIRED` on its only attempt as proof that nothing was stored, and sent again in a new session.
It also trusted a refusal if the close after it found the session gone, or the token revoked.

**Fix.** The shard's `SESSION_EXPIRED` carries `min_idle_ms`, for which no trimmed session has stored anything. It is the retention time, or less if an
earlier leader trimmed with a shorter one. The client trusts the refusal only if its send started less than half that time ago. Otherwise the outcome is unknown.

**Rejected**, and not built. A higher minimum of the setting would refuse existing configurations. Always reporting an unknown outcome would fail
the first send after each idle hour.

**Cost.** One field each in `Failure`, the problem document and the shard's row. With a broker that lacks the field, a send to an expired session
ends as `OUTCOME_UNKNOWN`. So does the request that first meets a revoked token.

**Tests.** In both clients, "a send is unknown if its session can have expired after a copy". `ConditionalCloseTest` and `HttpClientSupportTest` check the field.
